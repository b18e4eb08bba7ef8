// Lets `duckdb_indexes()` find a table that another transaction has renamed.
//
// A RENAME changes the name that all versions of a table share, even before its commit. That function looks each
// index's table up by that name, and fails, or finds another table.
//
// Reproduction: journal/duckdb-faults/index_listing_sees_uncommitted_rename.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Makes FindListedTable apply while `plan` calls `duckdb_indexes()`.
void MarkIndexListings(LogicalOperator &plan);

// During such a call, returns the table of `schema` that `transaction` sees, and whose shared name is `name`. Otherwise
// returns `entry`, the result of the ordinary lookup.
optional_ptr<CatalogEntry> FindListedTable(CatalogTransaction transaction, SchemaCatalogEntry &schema,
                                           const Identifier &name, optional_ptr<CatalogEntry> entry);

} // namespace pailfs
