// Finds the blocks that DuckDB reads to fetch rows by their ids.
#pragma once

#include "duckdb/storage/storage_index.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/transaction/transaction_data.hpp"
#include "tuning/missing_blocks.hpp"
#include "tuning/string_blocks.hpp"

namespace pailfs {

// Adds the blocks of `columns` for those of the ascending `row_ids` that `transaction` sees. `row_count` is at most
// STANDARD_VECTOR_SIZE. The blocks of a list's elements and of a long string are known only once their dependencies
// are loaded.
void ListRowBlocks(RowGroupCollection &collection, TransactionData transaction, const row_t *row_ids, idx_t row_count,
                   const vector<StorageIndex> &columns, MissingBlocks &missing);

// Adds the blocks of `column` for `rows`, which is relative to the start of its row group.
void ListRangeBlocks(ColumnData &column, const StorageIndex &path, RowRange rows, MissingBlocks &missing);

} // namespace pailfs
