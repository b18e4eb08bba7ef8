#include "patches/unplanned_subqueries.hpp"

#include "duckdb/planner/expression/bound_subquery_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"

namespace pailfs {
namespace {

void CollectSubqueries(Expression &expression, vector<reference<LogicalOperator>> &subplans) {
	if (expression.GetExpressionClass() == ExpressionClass::BOUND_SUBQUERY) {
		subplans.emplace_back(*expression.Cast<BoundSubqueryExpression>().SubqueryMutable().plan);
	}
	ExpressionIterator::EnumerateChildren(expression, [&](Expression &child) { CollectSubqueries(child, subplans); });
}

} // namespace

vector<reference<LogicalOperator>> ListSubplans(LogicalOperator &plan) {
	vector<reference<LogicalOperator>> subplans;
	for (auto &child : plan.children) {
		subplans.emplace_back(*child);
	}
	LogicalOperatorVisitor::EnumerateExpressions(
	    plan, [&](unique_ptr<Expression> *expression) { CollectSubqueries(**expression, subplans); });
	return subplans;
}

bool ContainsOperator(LogicalOperator &plan, bool (*predicate)(LogicalOperator &)) {
	auto subplans = ListSubplans(plan);
	return predicate(plan) || std::any_of(subplans.begin(), subplans.end(),
	                                      [&](auto subplan) { return ContainsOperator(subplan, predicate); });
}

} // namespace pailfs
