// Has the daemon download the stored blocks that a checkpoint rewrites: those of the row groups that it merges, and of
// updated columns. DuckDB reads them one at a time. See journal/lookup-prefetch.md.
#pragma once

#include "common.hpp"
#include "duckdb/storage/storage_manager.hpp"

namespace pailfs {

// To be called under the exclusive checkpoint lock. Does not wait for the downloads.
void PrefetchCheckpoint(AttachedDatabase &database, const CheckpointOptions &options);

} // namespace pailfs
