#include "patches/wrong_statistics.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_join.hpp"
#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/storage/statistics/array_stats.hpp"
#include "duckdb/storage/statistics/list_stats.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "duckdb/storage/statistics/struct_stats.hpp"
#include "patches/unplanned_subqueries.hpp"
#include "private_members.hpp"

#include <cmath>

namespace pailfs {
namespace {

bool ContainsType(const FunctionData &bind_data, idx_t column_index, LogicalTypeId type) {
	auto &table = bind_data.Cast<TableScanBindData>().table;
	return !IsVirtualColumn(column_index) &&
	       TypeVisitor::Contains(table.GetColumn(LogicalIndex(column_index)).Type(), type);
}

// Includes the few finite values outside a type's limits, at which the bounds of empty statistics start.
bool IsInfinite(const Value &bound) {
	return bound < Value::MinimumValue(bound.type()) || bound > Value::MaximumValue(bound.type());
}

bool ContainsOnlyNans(const BaseStatistics &statistics) {
	switch (statistics.GetStatsType()) {
	case StatisticsType::LIST_STATS:
		return ContainsOnlyNans(ListStats::GetChildStats(statistics));
	case StatisticsType::ARRAY_STATS:
		return ContainsOnlyNans(ArrayStats::GetChildStats(statistics));
	case StatisticsType::STRUCT_STATS: {
		auto fields = StructStats::GetChildStats(statistics);
		return std::any_of(fields, fields + StructType::GetChildCount(statistics.GetType()), ContainsOnlyNans);
	}
	default:
		return HasOnlyNans(statistics);
	}
}

// Returns whether `expression` takes the sign of a floating-point number, or prints one.
bool DistinguishesNans(const Expression &expression) {
	auto reads_sign = expression.GetReturnType().id() == LogicalTypeId::VARCHAR;
	if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
		reads_sign |= expression.Cast<BoundFunctionExpression>().Function().GetName() == "signbit";
	}
	bool has_match = false;
	ExpressionIterator::EnumerateChildren(expression, [&](const Expression &child) {
		has_match |= (reads_sign && child.GetReturnType().IsFloating()) || DistinguishesNans(child);
	});
	return has_match;
}

// Lowers the minimum if it equals a truncated maximum.
void SeparateTruncatedBounds(BaseStatistics &statistics) {
	if (statistics.GetStatsType() != StatisticsType::STRING_STATS || !StringStats::HasMinMax(statistics) ||
	    StringStats::GetMaxType(statistics) == StringStatsType::EXACT_STATS) {
		return;
	}
	if (StringStats::Min(statistics) == StringStats::Max(statistics)) {
		StringStats::SetMin(statistics, string_t(""), StringStatsType::TRUNCATED_STATS);
	}
}

class CheckedPartition : public PartitionRowGroup {
public:
	explicit CheckedPartition(shared_ptr<PartitionRowGroup> partition) : partition(std::move(partition)) {
	}

	unique_ptr<BaseStatistics> GetColumnStatistics(const StorageIndex &column) override {
		return partition->GetColumnStatistics(column);
	}
	bool MinMaxIsExact(const StorageIndex &column) override {
		// An aggregate that is answered from exact statistics would ignore all but one filter on a column's fields.
		return !column.IsPushdownExtract() && partition->MinMaxIsExact(column) && !HasInfiniteBound(column);
	}
	bool HasPendingWrites() override {
		return partition->HasPendingWrites();
	}

private:
	bool HasInfiniteBound(const StorageIndex &column) {
		auto statistics = GetColumnStatistics(column);
		if (statistics && statistics->GetType().IsFloating() && NumericStats::HasMinMax(*statistics)) {
			// DuckDB 1.x stores this minimum for a row group with only NaNs.
			return NumericStats::Min(*statistics).GetValue<double>() == INFINITY;
		}
		return statistics && statistics->GetType().IsTemporal() && NumericStats::HasMinMax(*statistics) &&
		       (IsInfinite(NumericStats::Min(*statistics)) || IsInfinite(NumericStats::Max(*statistics)));
	}

	const shared_ptr<PartitionRowGroup> partition;
};

// DuckDB adds its statistics callback only to a cast that no registered function has bound.
BoundCastInfo BindVariantCast(BindCastInput &input, const LogicalType &source, const LogicalType &target) {
	auto can_reorder_times = target.id() == LogicalTypeId::TIME_NS || target.id() == LogicalTypeId::TIME_TZ ||
	                         source.id() == LogicalTypeId::TIME_TZ;
	return target.id() == LogicalTypeId::VARIANT || can_reorder_times
	           ? DefaultCasts::GetDefaultCastFunction(input, source, target)
			   : nullptr;
}

bool CanExceedMaximumRowCount(LogicalOperator &plan) {
	auto join = dynamic_cast<LogicalJoin *>(&plan);
	return (join && join->join_type != JoinType::INNER) ||
	       (plan.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY &&
	        plan.Cast<LogicalAggregate>().grouping_sets.size() > 1);
}

// DuckDB removes no LIMIT that has an offset.
void PreserveLimit(LogicalLimit &limit) {
	auto can_have_wrong_maximum = [](LogicalOperator &input) {
		return input.type == LogicalOperatorType::LOGICAL_CTE_REF || CanExceedMaximumRowCount(input);
	};
	if (limit.offset_val.Type() == LimitNodeType::UNSET && ContainsOperator(limit, can_have_wrong_maximum)) {
		limit.offset_val = BoundLimitNode::ConstantValue(0);
	}
}

void RemoveMaximumRowCounts(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET &&
	    plan.Cast<LogicalGet>().function.cardinality == GetStockScan().cardinality) {
		plan.Cast<LogicalGet>().function.cardinality = EstimateRowCount;
	}
	if (plan.type == LogicalOperatorType::LOGICAL_LIMIT) {
		PreserveLimit(plan.Cast<LogicalLimit>());
	}
	for (auto &expression : plan.expressions) {
		// A LIMIT still reports a maximum.
		if (expression->GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE &&
		    expression->Cast<BoundAggregateExpression>().Function().GetName() == "sum") {
			expression->Cast<BoundAggregateExpression>().FunctionMutable().SetStatisticsCallback(nullptr);
		}
	}
	for (auto subplan : ListSubplans(plan)) {
		RemoveMaximumRowCounts(subplan);
	}
}

} // namespace

void HideWrongRowCounts(LogicalOperator &plan) {
	if (ContainsOperator(plan, CanExceedMaximumRowCount)) {
		RemoveMaximumRowCounts(plan);
	}
}

void RemoveZeroOffset(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_LIMIT) {
		auto &offset = plan.Cast<LogicalLimit>().offset_val;
		if (offset.Type() == LimitNodeType::CONSTANT_VALUE && offset.GetConstantValue() == 0) {
			offset = BoundLimitNode();
		}
	}
}

unique_ptr<BaseStatistics> GetReliableStatistics(ClientContext &context, TableFunctionGetStatisticsInput &input) {
	// The column's type, since `input` can select a field of it, with a cast.
	auto has_variant = ContainsType(*input.bind_data, input.column_index.GetPrimaryIndex(), LogicalTypeId::VARIANT);
	auto statistics = has_variant ? nullptr : GetStockScan().statistics_extended(context, input);
	if (statistics) {
		SeparateTruncatedBounds(*statistics);
	}
	return statistics && ContainsOnlyNans(*statistics) ? nullptr : std::move(statistics);
}

unique_ptr<NodeStatistics> EstimateRowCount(ClientContext &context, const FunctionData *bind_data) {
	return make_uniq<NodeStatistics>(GetStockScan().cardinality(context, bind_data)->estimated_cardinality);
}

bool HasOnlyNans(const BaseStatistics &statistics) {
	return statistics.GetType().IsFloating() && NumericStats::HasMinMax(statistics) &&
	       std::isnan(NumericStats::Min(statistics).GetValue<double>()) &&
	       std::isnan(NumericStats::Max(statistics).GetValue<double>());
}

bool CanFilterByStatistics(ClientContext &, const LogicalGet &, Expression &filter) {
	return !DistinguishesNans(filter);
}

bool HasReliableSegmentStatistics(const FunctionData &bind_data, idx_t column_index) {
	return !ContainsType(bind_data, column_index, LogicalTypeId::GEOMETRY);
}

void PreserveProjection(LogicalGet &scan) {
	for (auto &filter : scan.table_filters) {
		auto column_index = scan.GetColumnIndex(filter.GetIndex()).GetPrimaryIndex();
		if (!scan.projection_ids.empty() && !HasReliableSegmentStatistics(*scan.bind_data, column_index)) {
			scan.AddColumnId(COLUMN_IDENTIFIER_ROW_ID);
			return;
		}
	}
}

void DisableVariantCastStatistics(DatabaseInstance &instance) {
	// DuckDB tries the first function last, so the casts of other extensions keep their precedence.
	auto &functions = GetCastBinders(CastFunctionSet::Get(instance));
	functions.emplace(functions.begin(), BindVariantCast);
}

void MarkInfiniteBoundsInexact(vector<PartitionStatistics> &partitions) {
	for (auto &partition : partitions) {
		if (auto &row_group = partition.partition_row_group) {
			row_group = make_shared_ptr<CheckedPartition>(std::move(row_group));
		}
	}
}

} // namespace pailfs
