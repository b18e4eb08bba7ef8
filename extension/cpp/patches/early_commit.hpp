// Runs a statement that changes a writer's database and returns rows to its end, and autocommits it, before its client
// gets a result.
//
// DuckDB's clients can stream such a result. DuckDB commits only after its last row has been fetched, and rolls back if
// the connection closes earlier.
//
// Reproduction: journal/duckdb-faults/fetched_row_is_not_committed.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Applies the rule to `plan`, whose statement changes a writer's database and returns rows.
void CommitBeforeFirstRow(unique_ptr<LogicalOperator> &plan);

} // namespace pailfs
