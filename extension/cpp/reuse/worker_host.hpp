// What `pailfs_duckdb::wakeups` calls. Like host.hpp, this header includes nothing of DuckDB.
#pragma once

#include <cstdint>

namespace pailfs {

class WorkerHost {
public:
	virtual ~WorkerHost() = default;
	// `pailfs_duckdb::wakeups::Workers` documents these. They do not throw.
	virtual void WakeWorkers(uint64_t max_count) const = 0;
	// The result is in nanoseconds.
	virtual uint64_t ReadRemainingDelay(uint64_t id) const = 0;
};

} // namespace pailfs
