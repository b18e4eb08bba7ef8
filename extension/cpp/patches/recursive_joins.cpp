#include "patches/recursive_joins.hpp"

#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"

namespace pailfs {
namespace {

bool IsRangeCondition(const JoinCondition &condition) {
	auto type = condition.IsComparison() ? condition.GetComparisonType() : ExpressionType::INVALID;
	return type == ExpressionType::COMPARE_LESSTHAN || type == ExpressionType::COMPARE_LESSTHANOREQUALTO ||
	       type == ExpressionType::COMPARE_GREATERTHAN || type == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
}

} // namespace

void PreventRecursiveMergeJoins(LogicalOperator &plan, bool is_recursive) {
	for (auto &child : plan.children) {
		PreventRecursiveMergeJoins(*child, is_recursive || (plan.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE &&
		                                                    child != plan.children[0]));
	}
	if (!is_recursive || (plan.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
	                      plan.type != LogicalOperatorType::LOGICAL_DELIM_JOIN)) {
		return;
	}
	auto &join = plan.Cast<LogicalComparisonJoin>();
	auto &conditions = join.conditions;
	if ((join.join_type == JoinType::SEMI || join.join_type == JoinType::ANTI || join.join_type == JoinType::MARK) &&
	    conditions.size() == 1 && IsRangeCondition(conditions[0])) {
		conditions.emplace_back(make_uniq<BoundConstantExpression>(Value::INTEGER(0)),
		                        make_uniq<BoundConstantExpression>(Value::INTEGER(1)),
		                        ExpressionType::COMPARE_NOTEQUAL);
	}
}

} // namespace pailfs
