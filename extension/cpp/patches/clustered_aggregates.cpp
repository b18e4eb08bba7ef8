#include "patches/clustered_aggregates.hpp"

#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "duckdb/planner/operator/logical_join.hpp"

namespace pailfs {
namespace {

bool IsOuterJoin(LogicalOperator &node) {
	auto join = node.children.size() == 2 ? dynamic_cast<LogicalJoin *>(&node) : nullptr;
	return join && (IsLeftOuterJoin(join->join_type) || IsRightOuterJoin(join->join_type) ||
	                join->join_type == JoinType::SINGLE);
}

void RemoveClusterCallbacks(LogicalAggregate &aggregate) {
	auto &sets = aggregate.grouping_sets;
	auto has_one_column = aggregate.groups.size() == 1 ||
	                      std::any_of(sets.begin(), sets.end(), [](auto &columns) { return columns.size() == 1; });
	// DuckDB clusters no single call.
	if (!has_one_column || aggregate.expressions.size() < 2) {
		return;
	}
	for (auto &expression : aggregate.expressions) {
		auto &function = expression->Cast<BoundAggregateExpression>().FunctionMutable();
		if (function.GetStateClusterUpdateCallback()) {
			function.SetStateClusterUpdateCallback(nullptr);
			expression->SetAlias(Identifier("unclustered_" + function.GetName().GetIdentifierName()));
		}
	}
}

// The physical planner creates the calls of DISTINCT ON. With a second group column, their table caches no addresses.
void AddConstantTarget(LogicalDistinct &distinct) {
	if (distinct.distinct_type == DistinctType::DISTINCT_ON && distinct.distinct_targets.size() == 1) {
		distinct.distinct_targets.push_back(make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
	}
}

// Returns whether an outer join is at or below `node`. `has_earlier_join` covers the definitions of its CTEs.
bool VisitOperator(LogicalOperator &node, bool &has_earlier_join) {
	auto has_join = IsOuterJoin(node) || (node.type == LogicalOperatorType::LOGICAL_CTE_REF && has_earlier_join);
	for (auto &child : node.children) {
		has_join |= VisitOperator(*child, has_earlier_join);
	}
	has_earlier_join |= has_join;
	if (has_join && node.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
		RemoveClusterCallbacks(node.Cast<LogicalAggregate>());
	} else if (has_join && node.type == LogicalOperatorType::LOGICAL_DISTINCT) {
		AddConstantTarget(node.Cast<LogicalDistinct>());
	}
	return has_join;
}

} // namespace

void PreventClusteredUpdates(LogicalOperator &plan) {
	auto has_earlier_join = false;
	VisitOperator(plan, has_earlier_join);
}

} // namespace pailfs
