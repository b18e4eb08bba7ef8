// Corrects the order of a windowed quantile.
//
// DuckDB has two algorithms. Its skip list ignores the sign of a quantile, and confuses equal intervals such as a month
// and 30 days. Its sort tree compares the fields of an interval or a TIMETZ, and so gets a normalized copy.
//
// Reproduction: journal/duckdb-faults/windowed_quantile_has_wrong_order.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called after the optimizers. Without them, DuckDB uses neither algorithm.
void CorrectWindowedQuantiles(ClientContext &context, LogicalOperator &plan);

} // namespace pailfs
