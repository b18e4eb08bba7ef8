// The size of a commit in the WAL. DuckDB's own estimate counts 2,048 rows for each updated vector, however few have
// changed, and counts no string's content.
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Returns `checkpoint_threshold`, but at most what a reader can download and replay within the freshness bound.
idx_t GetCheckpointThreshold(AttachedDatabase &database);

// Returns about how many bytes the commit of `transaction` would write to the WAL, plus the size of its new index
// entries, which every reader would compute.
idx_t EstimateWalBytes(DuckTransaction &transaction);

} // namespace pailfs
