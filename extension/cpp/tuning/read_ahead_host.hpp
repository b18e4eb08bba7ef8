// What `pailfs_duckdb::read_ahead` calls. Like host.hpp, this header includes nothing of DuckDB.
#pragma once

#include <cstddef>

namespace pailfs {

// `pailfs_duckdb::read_ahead::LoadQueue` documents the methods. None of them throws.
class LoadQueue {
public:
	virtual ~LoadQueue() = default;
	virtual size_t CountLoads() const = 0;
	virtual void RunLoad() const = 0;
	virtual bool IsQueryCancelled() const = 0;
};

} // namespace pailfs
