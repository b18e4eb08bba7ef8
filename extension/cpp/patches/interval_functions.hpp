// Corrects the functions that compare the months, days and microseconds of intervals separately, unlike `=` and `<`.
//
// They are `greatest`, `least`, `max(x, n)`, `min(x, n)`, `list_intersect`, and the functions that count or remove a
// list's equal elements. No result is normalized, since that would turn 30 days into a month.
//
// Reproduction: journal/duckdb-faults/functions_compare_interval_fields.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/expression.hpp"

namespace pailfs {

// Changes `expression` if it calls one of these functions on intervals. Visits its lambda, but no child.
void CorrectIntervalFunction(ClientContext &context, Expression &expression);

// Registers the internal function that a corrected expression calls. A copied plan finds it by its name.
void RegisterIntervalFunction(DatabaseInstance &instance);

} // namespace pailfs
