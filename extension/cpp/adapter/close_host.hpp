// What `src/closes/` calls. Like host.hpp, this header includes nothing of DuckDB.
#pragma once

#include <cstddef>

namespace pailfs {

class CloseHost {
public:
	virtual ~CloseHost() = default;
	// Runs the last checkpoint of the writer with `index`, and closes its session. Does not throw.
	virtual void CloseWriter(size_t index) const = 0;
};

} // namespace pailfs
