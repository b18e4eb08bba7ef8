// What Rust calls. This header includes nothing of DuckDB, so that Cargo can compile the bridge alone.
#pragma once

#include "rust/cxx.h"

#include <cstdint>
#include <memory>

namespace pailfs {

struct Directory;
struct WarmUp;

// `pailfs_duckdb::reader::ReplicaHost` documents the methods.
class ReplicaHost {
public:
	virtual ~ReplicaHost() = default;
	virtual bool RetainInstance() const = 0;
	virtual void ReleaseInstance() const = 0;
	virtual void ReleaseCompleteResults() const = 0;
	virtual void FailStalledResults(uint64_t id, uint64_t pin_count, rust::Str cause) const = 0;
	virtual void RevokeReplica(uint64_t id, rust::Str message) const = 0;
	virtual uint64_t OpenReplica(uint64_t id, rust::Box<Directory> files) const = 0;
	virtual uint64_t ReplayWal(uint64_t id) const = 0;
	virtual void WarmUpReplica(uint64_t id, const WarmUp &warm_up) const = 0;
	virtual bool SendResidentBlocks(uint64_t id) const = 0;
	virtual void CloseReplica(uint64_t id) const = 0;
	virtual uint64_t GetMetadataBytes(uint64_t id) const = 0;
	virtual uint64_t GetMemoryLimit() const = 0;
	virtual void LogWarning(rust::Str message) const = 0;
};

class DatabaseNameCheck {
public:
	virtual ~DatabaseNameCheck() = default;
	// Throws if the instance could not attach the database `file_name`, because the attachment's name is in use.
	virtual void CheckDatabaseName(rust::Str file_name) const = 0;
};

class MergeSource {
public:
	virtual ~MergeSource() = default;
	// Returns the bytes of the blocks of the row groups `start..end`. Does not throw.
	virtual uint64_t CountStoredBytes(size_t start, size_t end) const = 0;
};

class ZoneStatistics {
public:
	virtual ~ZoneStatistics() = default;
};

// `pailfs_duckdb::zones::StatisticsSource` documents the methods. None of them throws.
class ZoneSource {
public:
	virtual ~ZoneSource() = default;
	virtual std::shared_ptr<ZoneStatistics> ReadStored(uint64_t first, uint64_t end, size_t column) const = 0;
	virtual std::shared_ptr<ZoneStatistics> ReadLive(uint64_t row_group, size_t column) const = 0;
	virtual std::shared_ptr<ZoneStatistics> MergeStatistics(const ZoneStatistics &left,
	                                                        const ZoneStatistics &right) const = 0;
	virtual int64_t CountVisibleRows(uint64_t first, uint64_t end) const = 0;
};

bool IsQueryInterrupted();
// Whether the calling thread's query, which has been blocked for `blocked_milliseconds`, exceeds `max_execution_time`.
bool IsQueryTimedOut(uint64_t blocked_milliseconds);
// Adds a read to the totals of the calling thread's query.
void RecordQueryRead(uint64_t byte_count, bool is_miss, uint64_t microseconds) noexcept;

} // namespace pailfs
