// Keeps the private state of other connections out of DuckDB's catalog functions.
//
// - `duckdb_tables()` counts the indexes of a table's storage, which has those of all transactions.
// - `duckdb_constraints()` binds every CHECK, and so fails if one calls another connection's temporary macro.
//
// Reproduction: journal/duckdb-faults/catalog_functions_see_other_connections.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Replaces the callbacks of both functions in the system catalog of `instance`.
void IsolateCatalogFunctions(DatabaseInstance &instance);

} // namespace pailfs
