// Shows DuckDB's optimizer a table's regions, where it would otherwise visit every row group.
//
// It reads these partitions for count, min and max, and to split large sorts and groupings. It also counts them for an
// OFFSET, and then skips as many row groups, which ClearRowGroupPruning undoes.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"

namespace pailfs {

// Replaces `get_partition_stats` of the table scan. A table without zones has DuckDB's partitions.
vector<PartitionStatistics> ListPartitions(ClientContext &context, GetPartitionStatsInput &input);

} // namespace pailfs
