// Finds a database's tables, and their row groups.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"

namespace pailfs {

// Returns the newest committed version of each table. It needs no transaction.
vector<reference<DuckTableEntry>> ListCommittedTables(AttachedDatabase &database);

// Returns the row group that has `row_id`, or null, as for a row that is not committed. The result owns its tree,
// which a checkpoint can replace at any time.
std::shared_ptr<SegmentNode<RowGroup>> FindRowGroup(RowGroupCollection &collection, idx_t row_id);

} // namespace pailfs
