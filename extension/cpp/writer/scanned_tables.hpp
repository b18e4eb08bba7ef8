// Records which of a writer's tables each transaction has read, and so could have copied. See row_conflicts.hpp.
//
// Reproduction: journal/duckdb-faults/table_rebuild_loses_concurrent_row.py
#pragma once

#include "common.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {

void RecordTableScan(ClientContext &context, DataTable &table);

// Records the tables whose values the bound statement `plan` can store in another table, a variable or a file.
void RecordTableCopies(ClientContext &context, LogicalOperator &plan);

// Returns whether the last transaction of `context` has bound such a statement for any version of `table`.
bool HasCopiedTable(ClientContext &context, DataTable &table);

// Returns whether the last transaction of `context` has scanned any version of `table`.
bool HasScannedTable(ClientContext &context, DataTable &table);

} // namespace pailfs
