// Finds the rows with given keys in a column that has no index.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/column_data.hpp"

#include <optional>

namespace pailfs {

// Returns the ascending rows from `start` to `end` in which `transaction` sees one of `keys`, deleted ones included.
// `start` is a multiple of STANDARD_VECTOR_SIZE. Returns nullopt if the keys or the rows are so many that a scan of all
// columns is cheaper than a gather.
std::optional<vector<idx_t>> SearchKeys(ClientContext &context, TransactionData transaction, ColumnData &column,
                                        const vector<Value> &keys, idx_t start, idx_t end);

} // namespace pailfs
