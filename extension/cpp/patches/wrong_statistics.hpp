// Hides the statistics from which DuckDB's optimizer would derive wrong results. Stored ones are among them.
//
// - A merge of VARIANT statistics ignores constants and unshredded row groups, so its type and bounds omit their
// values.
//   No table and no cast therefore reports a shredded VARIANT. A scan still uses the statistics of each row group.
// - The bounds of a date or a timestamp start at the finite extremes, which the column need not contain.
// - An aggregate that is answered from statistics applies only one filter on the fields of a struct.
// - A column or a segment with only NaNs counts as a constant, which is positive.
// - A large sort takes a string column whose truncated bounds are equal for a constant.
// - A scan checks a filter on a shredded GEOMETRY against the statistics of its list offsets.
// - The maximum row count of an outer join or of grouping sets can be too low. It bounds a sum, and removes a LIMIT.
// - The bounds of a cast to a time of day are the casts of the bounds, although it does not keep the order.
//
// Reproduction: journal/duckdb-faults/time_cast_has_wrong_bounds.py
// Reproduction: journal/duckdb-faults/grouping_sets_lose_limit.py
// Reproduction: journal/duckdb-faults/outer_join_has_no_rows_in_statistics.py
// Reproduction: journal/duckdb-faults/count_ignores_filter_on_second_field.py
// Reproduction: journal/duckdb-faults/filter_skips_shredded_geometries.py
// Reproduction: journal/duckdb-faults/variant_statistics_omit_values.py
// Reproduction: journal/duckdb-faults/large_sort_ignores_first_key.py
// Reproduction: journal/duckdb-faults/minimum_of_infinity_is_finite.py
#pragma once

#include "common.hpp"
#include "duckdb/function/partition_stats.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// Replaces `statistics_extended` of the table scan.
unique_ptr<BaseStatistics> GetReliableStatistics(ClientContext &context, TableFunctionGetStatisticsInput &input);

// To be called before the optimizers. Changes only a plan with grouping sets, or with another join than an inner one.
void HideWrongRowCounts(LogicalOperator &plan);

// To be called after the optimizers. HideWrongRowCounts adds such an offset to a LIMIT, and DuckDB would warn about it.
void RemoveZeroOffset(LogicalOperator &plan);

// Replaces `cardinality` of the table scan, and reports no maximum.
unique_ptr<NodeStatistics> EstimateRowCount(ClientContext &context, const FunctionData *bind_data);

bool HasOnlyNans(const BaseStatistics &statistics);

// Replaces `pushdown_expression` of the table scan.
bool CanFilterByStatistics(ClientContext &context, const LogicalGet &scan, Expression &filter);

// Replaces `supports_pushdown_type` of the table scan. DuckDB evaluates the other filters above the scan.
bool HasReliableSegmentStatistics(const FunctionData &bind_data, idx_t column_index);

// To be called after the optimizers. DuckDB appends the column of such a filter to the scan's projection, which the
// scan ignores once it is as long as the list of columns. This adds a column that is never projected.
void PreserveProjection(LogicalGet &scan);

// Makes the casts to VARIANT or TIME_NS, and to or from TIMETZ, that `instance` binds from now on propagate no
// statistics.
void DisableVariantCastStatistics(DatabaseInstance &instance);

// Makes each of `partitions` report a column's bounds as inexact if one of them is an infinity that it may lack.
void MarkInfiniteBoundsInexact(vector<PartitionStatistics> &partitions);

} // namespace pailfs
