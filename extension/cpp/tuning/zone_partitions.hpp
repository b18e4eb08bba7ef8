// Shows DuckDB's optimizer a table's regions, where it would otherwise visit every row group.
//
// It reads these partitions for count, min and max, and to split large sorts and groupings. It also counts them for an
// OFFSET, and then skips as many row groups, which ClearRowGroupPruning undoes.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called before DuckDB's optimizers.
void UseRegionsAsPartitions(LogicalOperator &plan);

} // namespace pailfs
