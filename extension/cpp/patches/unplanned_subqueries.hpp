// Finds the subqueries that are no children of an operator yet, so that the workarounds for the optimizer see them.
//
// DuckDB plans a subquery in the condition of an outer, semi or anti join only after it has called the extensions.
//
// Reproduction: journal/duckdb-faults/expressions_select_wrong_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Returns the children of `plan`, and the plans of the subqueries in its expressions.
vector<reference<LogicalOperator>> ListSubplans(LogicalOperator &plan);

// Returns whether `predicate` is true for `plan`, or for any operator of its subplans.
bool ContainsOperator(LogicalOperator &plan, bool (*predicate)(LogicalOperator &));

} // namespace pailfs
