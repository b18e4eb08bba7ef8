// Corrects three faults of DuckDB's ADBC driver, and calls the other corrections of that driver.
//
// - A statement keeps the target of its last ingestion. When it later gets a query and parameters, the driver ingests
//   the parameters into that target, which replaces the table in the mode `replace`.
// - A statement whose query has failed before its last statement executes successfully, and does nothing.
// - No transaction starts after a failed commit, so that each later statement would commit by itself.
//
// Reproduction: journal/duckdb-faults/adbc_autocommits_after_failed_commit.py
// Reproduction: journal/duckdb-faults/adbc_ingests_parameters.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Installs all corrections but that of a failed commit, for all databases of the process.
void RegisterAdbcIngestion(DatabaseInstance &instance);

// To be called before each statement of `context` is bound. Throws if `statement` repeats the driver's failed commit.
void CheckAdbcCommit(ClientContext &context, SQLStatement &statement);

} // namespace pailfs
