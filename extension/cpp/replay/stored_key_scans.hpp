// Compares an index with the committed rows of its table, or builds it from them. See stored_keys.hpp.
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {

// Gets rows of a table and their ids.
using RowCallback = std::function<void(DataChunk &, Vector &)>;

// Scans the rows of `collection` after all commits and the changes of `transaction_id`. Only the columns of `index`
// have values.
void ScanIndexedColumns(const ART &index, RowGroupCollection &collection, transaction_t transaction_id,
                        const RowCallback &callback);

// Returns whether `index` has exactly the keys and row ids of `table`, and false if `memory_limit` is too low to tell.
bool HasKeysOfTable(ART &index, DataTable &table);

// Adds the rows of `table` to `index`, which is empty. Throws for a duplicate in a unique index.
void AppendKeysOfTable(ART &index, DataTable &table);

} // namespace pailfs
