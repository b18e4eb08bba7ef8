// Refuses the repetition of an ADBC query of several statements, if that would omit a change of rows.
//
// DuckDB's driver runs all but the last statement when it gets the query. Python's cursor does not set a repeated query
// again, so only the last statement would run.
//
// Reproduction: journal/duckdb-faults/adbc_repeats_only_last_statement.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Precedes the driver's preparation of `statements`, which are one query.
void RecordAdbcScript(ClientContext &context, const vector<unique_ptr<SQLStatement>> &statements);

// Precedes each binding. Throws if `statement` executes the last statement of such a query again.
void CheckAdbcRepetition(ClientContext &context, SQLStatement &statement);

} // namespace pailfs
