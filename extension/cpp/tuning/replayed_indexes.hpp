// Estimates the memory of the index entries that a replay adds. A replica cannot evict them, and a bulk append adds
// many, although the WAL has only its block pointers.
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Returns the bytes of the index entries for the bulk appends of `transaction`.
idx_t EstimateBulkIndexBytes(DuckTransaction &transaction);

// Returns the same for its other appends, whose rows are in the WAL.
idx_t EstimateLoggedIndexBytes(DuckTransaction &transaction);

// Returns the bytes of the index entries for all rows of `database`. A replay has added the difference of two calls.
idx_t EstimateIndexBytes(AttachedDatabase &database);

} // namespace pailfs
