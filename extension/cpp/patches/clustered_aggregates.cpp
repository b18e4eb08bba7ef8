#include "patches/clustered_aggregates.hpp"

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "duckdb/planner/operator/logical_join.hpp"

namespace pailfs {
namespace {

bool CanExpressionAlternate(const Expression &expression, LogicalOperator &input);

bool HasColumn(LogicalOperator &node, ColumnBinding binding) {
	auto bindings = node.GetColumnBindings();
	return std::find(bindings.begin(), bindings.end(), binding) != bindings.end();
}

// Whether the output column `binding` of `node` can return to a dictionary after a constant vector. True if unknown.
bool CanColumnAlternate(ColumnBinding binding, LogicalOperator &node) {
	switch (node.type) {
	case LogicalOperatorType::LOGICAL_GET:
		// Each dictionary of a scan covers consecutive rows.
		return !node.children.empty();
	case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
		return false;
	case LogicalOperatorType::LOGICAL_FILTER:
		return CanColumnAlternate(binding, *node.children[0]);
	case LogicalOperatorType::LOGICAL_PROJECTION:
		return !HasColumn(node, binding) ||
		       CanExpressionAlternate(*node.expressions[binding.column_index.GetIndex()], *node.children[0]);
	case LogicalOperatorType::LOGICAL_COMPARISON_JOIN: {
		auto type = node.Cast<LogicalJoin>().join_type;
		if (HasColumn(*node.children[0], binding)) {
			return IsRightOuterJoin(type) || CanColumnAlternate(binding, *node.children[0]);
		}
		return type != JoinType::INNER || CanColumnAlternate(binding, *node.children[1]);
	}
	default:
		return true;
	}
}

// A function of one column keeps the kind of its vector. Any other expression can choose among its operands.
bool CanExpressionAlternate(const Expression &expression, LogicalOperator &input) {
	if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
		return CanColumnAlternate(expression.Cast<BoundColumnRefExpression>().Binding(), input);
	}
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return true;
	}
	vector<const_reference<Expression>> operands;
	for (auto &argument : expression.Cast<BoundFunctionExpression>().GetChildren()) {
		if (!argument->IsFoldable()) {
			operands.push_back(*argument);
		}
	}
	return operands.size() != 1 || CanExpressionAlternate(operands[0], input);
}

// Only the table of a grouping set with one column caches addresses.
bool HasAlternatingGroup(LogicalAggregate &aggregate) {
	auto can_alternate = [&](idx_t index) {
		return CanExpressionAlternate(*aggregate.groups[index], *aggregate.children[0]);
	};
	auto &sets = aggregate.grouping_sets;
	return aggregate.groups.size() == 1 ? can_alternate(0) : std::any_of(sets.begin(), sets.end(), [&](auto &columns) {
		return columns.size() == 1 && can_alternate(columns.begin()->GetIndex());
	});
}

void RemoveClusterCallbacks(LogicalAggregate &aggregate) {
	// DuckDB clusters no single call.
	if (aggregate.expressions.size() < 2 || !HasAlternatingGroup(aggregate)) {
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

// The physical planner creates the calls of DISTINCT ON, so this adds a second group column instead.
void AddConstantTarget(LogicalDistinct &distinct) {
	auto &targets = distinct.distinct_targets;
	if (distinct.distinct_type == DistinctType::DISTINCT_ON && targets.size() == 1 &&
	    CanExpressionAlternate(*targets[0], *distinct.children[0])) {
		targets.push_back(make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
	}
}

} // namespace

void PreventClusteredUpdates(LogicalOperator &plan) {
	for (auto &child : plan.children) {
		PreventClusteredUpdates(*child);
	}
	if (plan.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
		RemoveClusterCallbacks(plan.Cast<LogicalAggregate>());
	} else if (plan.type == LogicalOperatorType::LOGICAL_DISTINCT) {
		AddConstantTarget(plan.Cast<LogicalDistinct>());
	}
}

} // namespace pailfs
