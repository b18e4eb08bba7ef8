// Records which of a writer's tables each transaction has read, and so could have copied. See row_conflicts.hpp.
//
// Reproduction: journal/duckdb-faults/table_rebuild_loses_concurrent_row.py
#pragma once

#include "common.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {

void RecordTableScan(ClientContext &context, DataTable &table);

// Returns whether the last transaction of `context` has scanned this version of the table. A conversion creates the
// next.
bool HasScannedVersion(ClientContext &context, DataTable &table);

// Returns whether the last transaction of `context` has scanned any version of `table`.
bool HasScannedTable(ClientContext &context, DataTable &table);

} // namespace pailfs
