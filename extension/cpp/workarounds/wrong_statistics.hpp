// Hides the statistics from which DuckDB's optimizer would derive wrong results. Stored ones are among them.
//
// - A merge of VARIANT statistics ignores constants and unshredded row groups, so its type and bounds omit their
// values.
//   No table and no cast therefore reports a shredded VARIANT. A scan still uses the statistics of each row group.
// - The bounds of a date or a timestamp start at the finite extremes, which the column need not contain.
// - A scan checks a filter on a shredded GEOMETRY against the statistics of its list offsets.
//
// Reproduction: journal/duckdb-faults/filter_skips_shredded_geometries.py
// Reproduction: journal/duckdb-faults/variant_statistics_omit_values.py
// Reproduction: journal/duckdb-faults/minimum_of_infinity_is_finite.py
#pragma once

#include "common.hpp"
#include "duckdb/function/partition_stats.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// Replaces `statistics_extended` of the table scan.
unique_ptr<BaseStatistics> GetReliableStatistics(ClientContext &context, TableFunctionGetStatisticsInput &input);

// Replaces `supports_pushdown_type` of the table scan. DuckDB evaluates the other filters above the scan.
bool HasReliableSegmentStatistics(const FunctionData &bind_data, idx_t column_index);

// To be called after the optimizers. DuckDB appends the column of such a filter to the scan's projection, which the
// scan ignores once it is as long as the list of columns. This adds a column that is never projected.
void PreserveProjection(LogicalGet &scan);

// Makes the casts to VARIANT that `instance` binds from now on propagate no statistics.
void DisableVariantCastStatistics(DatabaseInstance &instance);

// Makes each of `partitions` report a column's bounds as inexact if one of them is an infinite date or timestamp.
void MarkInfiniteBoundsInexact(vector<PartitionStatistics> &partitions);

} // namespace pailfs
