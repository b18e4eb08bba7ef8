// Refuses the repetition of an ADBC query of several statements, if that would omit a change of rows.
//
// DuckDB's driver runs all but the last statement when it gets the query. Python's cursor does not set a repeated query
// again, so only the last statement would run.
//
// Reproduction: journal/duckdb-faults/adbc_repeats_only_last_statement.py
#pragma once

#include "common/adbc_statements.hpp"

namespace pailfs {

// Returns whether the last of `statements`, which are one query, may run again without the others.
bool CanRepeatLastStatement(const vector<unique_ptr<SQLStatement>> &statements);

// To be called each time that `statement` has got a query.
void RecordAdbcQuery(DuckDBAdbcConnectionWrapper &connection, AdbcStatementLayout &statement, bool can_repeat);

// Returns whether the query of `statement` has run with parameters that the client has passed as Arrow data.
bool HasRunWithArrowParameters(DuckDBAdbcConnectionWrapper &connection, AdbcStatementLayout &statement);

// Makes the driver check each execution of a recorded query, for all databases of the process.
void RegisterAdbcScripts(DatabaseInstance &instance);

} // namespace pailfs
