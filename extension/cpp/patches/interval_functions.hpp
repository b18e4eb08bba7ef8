// Corrects the functions that compare the months, days and microseconds of intervals separately, unlike `=` and `<`.
//
// They are `greatest`, `least`, `max(x, n)`, `min(x, n)`, `list_intersect`, the functions that count or remove a
// list's equal elements, and the aggregates of keyed_aggregates.hpp. They also compare the bytes of a VARIANT. No
// result is normalized, since that would turn 30 days into a month.
//
// Reproduction: journal/duckdb-faults/functions_compare_interval_fields.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/expression.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Changes `expression` if it calls one of these functions on intervals. Visits its lambda, but no child.
void CorrectIntervalFunction(ClientContext &context, Expression &expression);

// Corrects the CHECK constraints of `plan` if it writes rows. Throws if it creates a unique index with one of these
// functions on a volume, since every process that opens the file computes the keys with DuckDB's function.
void CorrectIntervalConstraints(ClientContext &context, LogicalOperator &plan);

// Registers the internal functions that a corrected expression calls. A copied plan finds them by their names.
void RegisterIntervalFunction(DatabaseInstance &instance);

} // namespace pailfs
