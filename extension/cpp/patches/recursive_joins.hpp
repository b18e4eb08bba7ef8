// Keeps a merge join from evaluating a semi, anti or mark join in a recursive CTE.
//
// That operator drops its iterator after the first iteration. The internal error of the next one invalidates the
// instance. DuckDB chooses it only for a single condition, so the join receives a second one that is always true.
//
// Reproduction: journal/duckdb-faults/recursive_semi_join_fails.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called after the optimizers, or instead of them.
void PreventRecursiveMergeJoins(LogicalOperator &plan, bool is_recursive = false);

} // namespace pailfs
