#include "reuse/scan_conditions.hpp"

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/planner/expression/bound_between_expression.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "patches/unplanned_subqueries.hpp"

namespace pailfs {
namespace {

// Invariant: an output row of an operator that fails one of its conditions does not affect the plan's result.
using Conditions = vector<ScanCondition>;

optional_ptr<const BoundColumnRefExpression> FindColumn(const Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) {
		return nullptr;
	}
	auto &column = expression.Cast<BoundColumnRefExpression>();
	return column.Depth() == 0 ? &column : nullptr;
}

// Also finds an integer column that is cast to a wider integer type.
optional_ptr<const BoundColumnRefExpression> FindComparedColumn(const Expression &expression) {
	if (!BoundCastExpression::IsCast(expression) || !expression.GetReturnType().IsIntegral()) {
		return FindColumn(expression);
	}
	auto &child = BoundCastExpression::Child(expression.Cast<BoundFunctionExpression>());
	auto &type = child.GetReturnType();
	auto is_widening = type.IsIntegral() && !BoundCastExpression::CastCanThrow(type, expression.GetReturnType(), false);
	return is_widening ? FindColumn(child) : nullptr;
}

// Gives `target` the conditions of `source`, if both are columns and have equal values in every relevant row.
void CopyConditions(const Expression &source, const Expression &target, Conditions &conditions) {
	auto source_column = FindColumn(source);
	auto target_column = FindColumn(target);
	if (!source_column || !target_column || source.GetReturnType() != target.GetReturnType()) {
		return;
	}
	for (idx_t index = conditions.size(); index-- > 0;) {
		if (conditions[index].column == source_column->Binding()) {
			conditions.push_back({target_column->Binding(), conditions[index].ranges});
		}
	}
}

// Returns the conditions on the columns that `expressions` pass on unchanged as the table `table_index`.
Conditions MapConditions(Conditions conditions, TableIndex table_index,
                         const vector<unique_ptr<Expression>> &expressions) {
	Conditions mapped;
	for (auto &condition : conditions) {
		if (condition.column.table_index != table_index) {
			continue;
		}
		if (auto column = FindColumn(*expressions[condition.column.column_index])) {
			mapped.push_back({column->Binding(), std::move(condition.ranges)});
		}
	}
	return mapped;
}

class ConditionFinder {
public:
	ConditionFinder(ClientContext &context, const ScanVisitor &visit_scan) : context(context), visit_scan(visit_scan) {
	}

	void VisitOperator(LogicalOperator &plan, Conditions conditions) {
		auto subplans = ListSubplans(plan);
		// How many of the first children get the conditions.
		idx_t receiver_count = 1;
		switch (plan.type) {
		case LogicalOperatorType::LOGICAL_GET:
			VisitScan(plan.Cast<LogicalGet>(), std::move(conditions));
			conditions = {};
			break;
		case LogicalOperatorType::LOGICAL_FILTER:
			AddFilters(plan.expressions, conditions);
			break;
		case LogicalOperatorType::LOGICAL_PROJECTION:
			conditions =
			    MapConditions(std::move(conditions), plan.Cast<LogicalProjection>().table_index, plan.expressions);
			break;
		case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY: {
			auto &aggregate = plan.Cast<LogicalAggregate>();
			conditions = MapConditions(std::move(conditions), aggregate.group_index, aggregate.groups);
			break;
		}
		case LogicalOperatorType::LOGICAL_COMPARISON_JOIN:
			receiver_count = AddJoinConditions(plan.Cast<LogicalComparisonJoin>(), conditions) ? 2 : 1;
			break;
		case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
		// A condition never names a column of a CTE's definition, which is the first child.
		case LogicalOperatorType::LOGICAL_MATERIALIZED_CTE:
			receiver_count = 2;
			break;
		case LogicalOperatorType::LOGICAL_DEPENDENT_JOIN:
		case LogicalOperatorType::LOGICAL_ORDER_BY:
			break;
		default:
			// For example, each row can change the output of a LIMIT or a window.
			receiver_count = 0;
		}
		for (idx_t index = 0; index < subplans.size(); index++) {
			auto is_receiver = index < receiver_count && index < plan.children.size();
			VisitOperator(subplans[index], is_receiver ? conditions : Conditions());
		}
	}

private:
	void VisitScan(LogicalGet &scan, Conditions conditions) {
		auto is_other_table = [&](auto &condition) { return condition.column.table_index != scan.table_index; };
		conditions.erase(std::remove_if(conditions.begin(), conditions.end(), is_other_table), conditions.end());
		if (scan.GetTable()) {
			visit_scan(scan, conditions);
		}
	}

	// Returns whether the conditions also hold for the right child. A row that fails one can only decide whether its
	// partner is padded with NULLs, and those fail it too.
	bool AddJoinConditions(LogicalComparisonJoin &join, Conditions &conditions) {
		auto is_inner = join.join_type == JoinType::INNER;
		if (!is_inner && join.join_type != JoinType::LEFT) {
			return false;
		}
		for (auto &condition : join.conditions) {
			if (condition.IsComparison() && condition.GetComparisonType() == ExpressionType::COMPARE_EQUAL) {
				CopyConditions(condition.GetLHS(), condition.GetRHS(), conditions);
				if (is_inner) {
					CopyConditions(condition.GetRHS(), condition.GetLHS(), conditions);
				}
			}
		}
		return true;
	}

	void AddFilters(const vector<unique_ptr<Expression>> &filters, Conditions &conditions) {
		vector<const_reference<BoundFunctionExpression>> equalities;
		for (auto &filter : filters) {
			AddFilter(*filter, conditions, equalities);
		}
		for (auto &equality : equalities) {
			auto &left = BoundComparisonExpression::Left(equality);
			auto &right = BoundComparisonExpression::Right(equality);
			CopyConditions(left, right, conditions);
			CopyConditions(right, left, conditions);
		}
	}

	void AddFilter(const Expression &filter, Conditions &conditions,
	               vector<const_reference<BoundFunctionExpression>> &equalities) {
		auto type = filter.GetExpressionType();
		if (type == ExpressionType::CONJUNCTION_AND) {
			ExpressionIterator::EnumerateChildren(
			    filter, [&](const Expression &child) { AddFilter(child, conditions, equalities); });
		} else if (type == ExpressionType::COMPARE_IN) {
			AddList(filter.Cast<BoundOperatorExpression>().GetChildren(), conditions);
		} else if (type == ExpressionType::COMPARE_BETWEEN) {
			auto &between = filter.Cast<BoundFunctionExpression>();
			auto &input = BoundBetweenExpression::Input(between);
			AddComparison(input, ExpressionType::COMPARE_GREATERTHANOREQUALTO,
			              BoundBetweenExpression::LowerBound(between), conditions);
			AddComparison(input, ExpressionType::COMPARE_LESSTHANOREQUALTO, BoundBetweenExpression::UpperBound(between),
			              conditions);
		} else if (BoundComparisonExpression::IsComparison(filter)) {
			auto &comparison = filter.Cast<BoundFunctionExpression>();
			auto &left = BoundComparisonExpression::Left(comparison);
			auto &right = BoundComparisonExpression::Right(comparison);
			AddComparison(left, type, right, conditions);
			AddComparison(right, FlipComparisonExpression(type), left, conditions);
			if (type == ExpressionType::COMPARE_EQUAL) {
				equalities.emplace_back(comparison);
			}
		}
	}

	// A strict comparison is widened to include its limit.
	void AddComparison(const Expression &left, ExpressionType type, const Expression &right, Conditions &conditions) {
		auto has_low = type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_GREATERTHAN ||
		               type == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
		auto has_high = type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_LESSTHAN ||
		                type == ExpressionType::COMPARE_LESSTHANOREQUALTO;
		auto column = FindComparedColumn(left);
		Value limit;
		if ((has_low || has_high) && column && TryEvaluateLimit(right, column->GetReturnType(), limit)) {
			conditions.push_back({column->Binding(), {{has_low ? limit : Value(), has_high ? limit : Value()}}});
		}
	}

	void AddList(const vector<unique_ptr<Expression>> &operands, Conditions &conditions) {
		auto column = FindComparedColumn(*operands[0]);
		if (!column) {
			return;
		}
		ScanCondition condition {column->Binding(), {}};
		for (idx_t index = 1; index < operands.size(); index++) {
			Value element;
			if (!TryEvaluateLimit(*operands[index], column->GetReturnType(), element)) {
				return;
			}
			condition.ranges.push_back({element, element});
		}
		conditions.push_back(std::move(condition));
	}

	// Returns whether `expression` is a constant that is compared with a column of `type` by its stored value.
	bool TryEvaluateLimit(const Expression &expression, const LogicalType &type, Value &limit) {
		if (!expression.IsFoldable() || (type.id() == LogicalTypeId::VARCHAR && HasCollation(type, expression))) {
			return false;
		}
		if (expression.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
			limit = expression.Cast<BoundConstantExpression>().GetValue();
		} else if (!ExpressionExecutor::TryEvaluateScalar(context, expression, limit)) {
			return false;
		}
		if (limit.type() != type && limit.type().IsIntegral() && type.IsIntegral()) {
			auto converted = limit.DefaultTryCastAs(type);
			limit = converted ? std::move(*converted) : Value();
		}
		return limit.type() == type && !limit.IsNull();
	}

	bool HasCollation(const LogicalType &type, const Expression &limit) {
		return !StringType::GetCollation(type).empty() || !StringType::GetCollation(limit.GetReturnType()).empty() ||
		       !Settings::Get<DefaultCollationSetting>(context).empty();
	}

	ClientContext &context;
	const ScanVisitor &visit_scan;
};

} // namespace

void VisitScanConditions(ClientContext &context, LogicalOperator &plan, const ScanVisitor &visit_scan) {
	ConditionFinder(context, visit_scan).VisitOperator(plan, {});
}

} // namespace pailfs
