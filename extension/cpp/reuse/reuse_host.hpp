// What the Rust cache stores and calls. Like host.hpp, this header includes nothing of DuckDB.
#pragma once

#include <cstdint>

namespace pailfs {

// The base class of a cached value. Any thread can destroy it, inside any allocation of DuckDB, and after its database
// has been closed. So it must own no connection or database, and its destructor may only free memory.
class ReusedValue {
public:
	virtual ~ReusedValue() = default;
};

class MemoryHost {
public:
	virtual ~MemoryHost() = default;
	// Returns the bytes that the cache may reserve in all. Does not throw.
	virtual uint64_t GetLimit() const = 0;
	virtual void ReserveMemory(uint64_t bytes) const = 0;
};

} // namespace pailfs
