// Lets a transaction change a table's definition only if it sees the newest one.
//
// DuckDB detects two overlapping ALTERs only after the second has marked the table's storage as replaced, which then
// refuses every change. It does not compare an ALTER with a CREATE INDEX at all, so a saved index can name a column
// that its table no longer has. Here the later statement fails before it executes. Indexes do not conflict with each
// other.
//
// Reproduction: journal/duckdb-faults/failed_alter_disables_table.py
// Reproduction: journal/duckdb-faults/index_names_renamed_column.py
// Reproduction: journal/duckdb-faults/replay_fails_on_concurrent_index.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/parser/parsed_data/alter_info.hpp"

namespace pailfs {

// The caller of each function holds the exclusive commit permit until its statement has executed.

// Throws if another transaction has altered or dropped `table`, the version that the caller's transaction sees.
void CheckTableIsNewest(TableCatalogEntry &table);

// Calls CheckTableIsNewest for the table that `alter` names, if any, and returns that table. Also throws if it has an
// index that `context` cannot see.
optional_ptr<TableCatalogEntry> CheckDefinitionIsNewest(ClientContext &context, const AlterInfo &alter);

// Gives the transaction's new rows back to `table` after a failed ALTER.
void RestoreStorage(ClientContext &context, TableCatalogEntry &table);

} // namespace pailfs
