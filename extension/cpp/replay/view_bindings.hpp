// Each bind of a view stores its columns in the catalog entry, which all connections share. `get_table_names` binds
// over placeholder tables, so the catalog would then list wrong columns.
//
// The catalog also lists that binding after a change of the view's tables, so the columns differ between processes.
//
// Reproduction: journal/duckdb-faults/catalog_lists_old_view_columns.py
// Reproduction: journal/duckdb-faults/table_names_replace_view_columns.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Returns `entry`, or a private copy if it is a view and `context` runs no query. The copy lasts until the end of the
// transaction, or until the next query.
optional_ptr<CatalogEntry> CopyViewOutsideQuery(optional_ptr<ClientContext> context, optional_ptr<CatalogEntry> entry);

// Makes `duckdb_columns()` and `duckdb_views()` bind the views of volumes that they list.
void RegisterViewListings(DatabaseInstance &instance);

} // namespace pailfs
