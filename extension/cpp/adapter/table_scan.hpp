// Wraps DuckDB's table scan, to add stored indexes, zone maps, the prefetch of lookups and the prefetch of scans.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Wraps each scan of a replica's or a writer's table in `plan`.
void WrapTableScans(LogicalOperator &plan);

} // namespace pailfs
