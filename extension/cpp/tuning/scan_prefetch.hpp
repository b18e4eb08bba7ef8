// Tells the daemon which blocks a table scan will read next. See journal/scan-prefetch.md.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Adds the prefetch to each scan of a replica's or a writer's table in `plan`.
void AddScanPrefetch(LogicalOperator &plan);

} // namespace pailfs
