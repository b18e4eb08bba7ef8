// Reports a conflict to a statement that changes rows of an old definition beside a unique index on a newer one.
//
// All versions of a table share its indexes. DuckDB reads that index's columns from the old definition, which can lack
// them or have other types, before it detects the conflict. In an INSERT, its internal error invalidates the instance.
//
// Reproduction: journal/duckdb-faults/new_index_reads_old_definition.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/operator/schema/physical_create_index.hpp"

namespace pailfs {

// Makes the index of `build` a VerifiedIndex. A unique one throws a conflict for rows that do not have its columns.
void GuardIndexColumns(PhysicalCreateIndex &build);

// To be called for each `table` that a statement of `context` looks up. DuckDB fails to bind a DELETE if that version
// lacks the column of a unique index. So a statement on a replaced version, or one that overlaps an index build,
// reports a conflict instead of an internal error.
void RecordTableLookup(ClientContext &context, TableCatalogEntry &table);

} // namespace pailfs
