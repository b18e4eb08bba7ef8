#include "patches/wrong_expressions.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/function/cast/cast_function_set.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "patches/interval_functions.hpp"
#include "patches/local_time_bounds.hpp"
#include "patches/truncation_bounds.hpp"
#include "patches/unplanned_subqueries.hpp"

namespace pailfs {
namespace {

// `date_part` has taken the name of its constant part, and removed that argument.
bool IsNanosecondDatePart(BoundFunctionExpression &call) {
	auto &arguments = call.GetChildren();
	return arguments.size() == 1 && arguments[0]->GetReturnType().id() == LogicalTypeId::TIMESTAMP_NS &&
	       call.Function().HasBindCallback() && call.GetReturnType().IsNumeric();
}

bool IsRemovableTryCast(BoundFunctionExpression &cast) {
	auto source = BoundCastExpression::SourceType(cast);
	auto &target = cast.GetReturnType();
	return BoundCastExpression::IsTryCast(cast) && source.IsComplete() && !(source.IsNumeric() && target.IsNumeric()) &&
	       BoundCastExpression::CastIsInvertible(source, target);
}

// The result is no column for the optimizer's rules, but has the column's statistics.
void AddIdentityCast(ClientContext &context, unique_ptr<Expression> &value) {
	auto type = value->GetReturnType();
	GetCastFunctionInput input(context);
	value = BoundCastExpression::Create(std::move(value), type,
	                                    CastFunctionSet::Get(context).GetCastFunction(type, type, input), false);
}

void CorrectExpression(ClientContext &context, unique_ptr<Expression> &expression) {
	ExpressionIterator::EnumerateChildren(*expression,
	                                      [&](unique_ptr<Expression> &child) { CorrectExpression(context, child); });
	CorrectIntervalFunction(context, *expression);
	if (expression->GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return;
	}
	auto &call = expression->Cast<BoundFunctionExpression>();
	if (BoundCastExpression::IsCast(call)) {
		PreventWrongCastBounds(context, call);
		if (IsRemovableTryCast(call)) {
			auto wrapper = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, call.GetReturnType());
			wrapper->SetAlias(call.GetAlias());
			wrapper->GetChildrenMutable().push_back(std::move(expression));
			expression = std::move(wrapper);
		}
	} else if (IsNanosecondDatePart(call)) {
		call.FunctionMutable().SetStatisticsCallback(nullptr);
	} else {
		if (IsDateTrunc(call) && call.GetChildren()[1]->GetReturnType().id() != LogicalTypeId::TIMESTAMP) {
			AddIdentityCast(context, call.GetChildrenMutable()[1]);
		}
		WidenLocalTimeBounds(context, call);
		AddTruncationBounds(context, expression);
	}
}

// Two subplans with two scans each.
constexpr idx_t MIN_CONFUSED_SCAN_COUNT = 4;

void CollectScans(LogicalOperator &plan, identifier_map_t<vector<reference<LogicalGet>>> &scans_by_source) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET) {
		auto &scan = plan.Cast<LogicalGet>();
		auto table = scan.GetTable();
		scans_by_source[table ? table->name : scan.function.GetName()].emplace_back(scan);
	}
	for (auto subplan : ListSubplans(plan)) {
		CollectScans(subplan, scans_by_source);
	}
}

struct KeyLists {
	// An operator above the scan applies an optional filter again.
	void AddFilter(const Expression &filter, bool is_optional) {
		auto type = filter.GetExpressionType();
		if (auto child = ExpressionFilter::GetOptionalFilterChild(filter)) {
			AddFilter(*child, true);
		} else if (type == ExpressionType::CONJUNCTION_AND) {
			ExpressionIterator::EnumerateChildren(filter,
			                                      [&](const Expression &part) { AddFilter(part, is_optional); });
		} else if (type == ExpressionType::COMPARE_IN || type == ExpressionType::COMPARE_EQUAL) {
			list_count++;
			has_mandatory_list |= type == ExpressionType::COMPARE_IN && !is_optional;
		}
	}

	// Includes the equalities.
	idx_t list_count = 0;
	bool has_mandatory_list = false;
};

} // namespace

void CorrectExpressions(ClientContext &context, LogicalOperator &plan) {
	CorrectIntervalConstraints(context, plan);
	// The statement of the last two has had a planner of its own.
	if (plan.type == LogicalOperatorType::LOGICAL_CREATE_INDEX || plan.type == LogicalOperatorType::LOGICAL_PREPARE ||
	    plan.type == LogicalOperatorType::LOGICAL_EXECUTE) {
		return;
	}
	LogicalOperatorVisitor::EnumerateExpressions(
	    plan, [&](unique_ptr<Expression> *expression) { CorrectExpression(context, *expression); });
	for (auto subplan : ListSubplans(plan)) {
		CorrectExpressions(context, subplan);
	}
}

void PreventMergesOfSelfJoins(LogicalOperator &plan) {
	identifier_map_t<vector<reference<LogicalGet>>> scans_by_source;
	CollectScans(plan, scans_by_source);
	for (auto &[name, scans] : scans_by_source) {
		for (LogicalGet &scan : scans) {
			scan.function.verify_serialization &= scans.size() < MIN_CONFUSED_SCAN_COUNT;
		}
	}
}

bool HasIntersectedKeyList(const TableFunctionInitInput &input) {
	KeyLists lists;
	if (auto position = FindOnlyFilter(input); position.IsValid()) {
		auto filter = input.filters->TryGetFilterByColumnIndex(ProjectionIndex(position.GetIndex()));
		lists.AddFilter(*ExpressionFilter::GetExpressionFilter(*filter, "pailfs").expr, false);
	}
	return lists.has_mandatory_list && lists.list_count > 1;
}

} // namespace pailfs
