// Lets the `min` or `max` of a whole column skip row groups, once an update or a delete has made its statistics
// inexact.
//
// The maximum is at least the value of any visible row, so the scan skips all ranges below that value. The last row
// gives the bound for a maximum, and the first for a minimum, which suits times and ids. The bound holds only in the
// planning transaction. A prepared statement is planned again for each execution.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called after the optimizers.
void BoundExtremes(ClientContext &context, LogicalOperator &plan);

} // namespace pailfs
