// Lets a filter on `date_trunc` prune row groups, although wrong_expressions.hpp disables DuckDB's rule for it.
// Also replaces DuckDB's bounds for the cast of a TIMESTAMPTZ to DATE, which omit the last hour of a day with 25,
// and for the casts of a TIMESTAMPTZ_NS, which ignore the time zone.
//
// A truncation lowers the local time by less than the length of its part, and two UTC offsets differ by less than two
// days. A bound of the result therefore implies a wider bound of the column.
//
// Reproduction: journal/duckdb-faults/date_cast_omits_last_hour.py
// Reproduction: journal/duckdb-faults/expressions_select_wrong_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

bool IsDateTrunc(const Expression &expression);

// Hides the argument of `cast` from DuckDB's wrong bounds, wherever the optimizer moves a comparison of its result.
void PreventWrongCastBounds(ClientContext &context, BoundFunctionExpression &cast);

// Adds the implied bounds to the function call `expression`, if it compares a truncated column with constants. The
// result of `expression` stays the same for every row, also if it is NULL.
void AddTruncationBounds(ClientContext &context, unique_ptr<Expression> &expression);

// The table scan's `pushdown_complex_filter`. Adds those bounds also to a filter that has passed through a view.
void AddScanBounds(ClientContext &context, LogicalGet &scan, FunctionData *bind_data,
                   vector<unique_ptr<Expression>> &filters);

} // namespace pailfs
