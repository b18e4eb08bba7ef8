#include "patches/truncation_bounds.hpp"

#include "duckdb/common/enums/date_part_specifier.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/main/client_context.hpp"
#include "duckdb/planner/expression/bound_between_expression.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "patches/local_time_bounds.hpp"

#include <optional>

namespace pailfs {
namespace {

// Returns NULL unless `expression` is a valid constant.
Value EvaluateConstant(ClientContext &context, const Expression &expression) {
	Value result;
	return expression.IsFoldable() && ExpressionExecutor::TryEvaluateScalar(context, expression, result) ? result
	                                                                                                     : Value();
}

std::optional<int64_t> GetMaximumDayCount(const Value &part_name) {
	auto part = DatePartSpecifier::INVALID;
	if (part_name.IsNull() || !TryGetDatePartSpecifier(part_name.ToString(), part)) {
		return std::nullopt;
	}
	switch (part) {
	case DatePartSpecifier::MICROSECONDS:
	case DatePartSpecifier::MILLISECONDS:
	case DatePartSpecifier::SECOND:
	case DatePartSpecifier::MINUTE:
	case DatePartSpecifier::HOUR:
	case DatePartSpecifier::DAY:
		return 1;
	case DatePartSpecifier::WEEK:
		return 7;
	case DatePartSpecifier::MONTH:
		return 31;
	case DatePartSpecifier::QUARTER:
		return 92;
	case DatePartSpecifier::YEAR:
		return 366;
	default:
		return std::nullopt;
	}
}

bool HasGregorianCalendar(ClientContext &context, const LogicalType &type) {
	Value calendar;
	return type == LogicalType::DATE || (HasTimeZone(type) && context.TryGetCurrentSetting("Calendar", calendar) &&
	                                     calendar.ToString() == "gregorian");
}

// Returns the argument of a cast to its own type, which CorrectExpressions adds.
Expression &SkipIdentityCast(Expression &expression) {
	if (!BoundCastExpression::IsCast(expression)) {
		return expression;
	}
	auto &child = *expression.Cast<BoundFunctionExpression>().GetChildrenMutable()[0];
	return child.GetReturnType() == expression.GetReturnType() ? child : expression;
}

bool IsCastWithWrongBounds(ClientContext &context, const Expression &expression) {
	if (!BoundCastExpression::IsCast(expression) || HasUtcTimeZone(context)) {
		return false;
	}
	auto source = BoundCastExpression::SourceType(expression.Cast<BoundFunctionExpression>());
	switch (expression.GetReturnType().id()) {
	case LogicalTypeId::DATE:
		return HasTimeZone(source);
	case LogicalTypeId::TIMESTAMP:
	case LogicalTypeId::TIMESTAMP_MS:
	case LogicalTypeId::TIMESTAMP_SEC:
		return source.id() == LogicalTypeId::TIMESTAMP_TZ_NS;
	default:
		return false;
	}
}

// Appends to `bounds` what the comparison `type` of `call` with `constant` implies.
void CollectBounds(ClientContext &context, Expression &call, ExpressionType type, const Expression &constant,
                   vector<unique_ptr<Expression>> &bounds) {
	auto is_cast = IsCastWithWrongBounds(context, call);
	if ((!is_cast && !IsDateTrunc(call)) || call.IsFoldable() || !constant.IsFoldable()) {
		return;
	}
	auto &arguments = call.Cast<BoundFunctionExpression>().GetChildrenMutable();
	auto &column = SkipIdentityCast(SkipWidenedBounds(*arguments.back()));
	auto &column_type = column.GetReturnType();
	if (column.HasSubquery() || column.IsVolatile() || !HasGregorianCalendar(context, column_type)) {
		return;
	}
	auto day_count = is_cast ? 1 : GetMaximumDayCount(EvaluateConstant(context, *arguments[0]));
	auto value = EvaluateConstant(context, constant);
	if (is_cast) {
		value = value.DefaultTryCastAs(LogicalType::TIMESTAMP).value_or(Value());
	}
	if (!day_count || value.IsNull() || constant.GetReturnType() != call.GetReturnType()) {
		return;
	}
	auto microseconds = value.GetValueUnsafe<int64_t>();
	auto is_nanoseconds = column_type.id() == LogicalTypeId::TIMESTAMP_TZ_NS;
	auto scale = is_nanoseconds ? Interval::NANOS_PER_MICRO : 1;
	if (int64_t scaled = 0; __builtin_mul_overflow(microseconds, scale, &scaled) || !CanAddMargin(scaled)) {
		return;
	}
	auto offset_days = column_type == LogicalType::DATE || HasUtcTimeZone(context) ? 0 : MAX_OFFSET_CHANGE_DAYS;
	auto add_bound = [&](ExpressionType comparison, int64_t margin_days) {
		auto time = microseconds + margin_days * Interval::MICROS_PER_DAY;
		auto bound = column_type == LogicalType::DATE ? Value::DATE(Timestamp::GetDate(timestamp_t(time)))
		             : is_nanoseconds                 ? Value::TIMESTAMPTZNS(timestamp_tz_ns_t(time * scale))
		                                              : Value::TIMESTAMPTZ(timestamp_tz_t(time));
		bounds.push_back(
		    BoundComparisonExpression::Create(comparison, column.Copy(), make_uniq<BoundConstantExpression>(bound)));
	};
	if (type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_GREATERTHAN ||
	    type == ExpressionType::COMPARE_GREATERTHANOREQUALTO) {
		add_bound(ExpressionType::COMPARE_GREATERTHANOREQUALTO, -offset_days);
	}
	if (type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_LESSTHAN ||
	    type == ExpressionType::COMPARE_LESSTHANOREQUALTO) {
		add_bound(ExpressionType::COMPARE_LESSTHANOREQUALTO, *day_count + offset_days);
	}
}

} // namespace

bool IsDateTrunc(const Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return false;
	}
	auto &call = expression.Cast<BoundFunctionExpression>();
	auto &name = call.Function().GetName();
	return (name == "date_trunc" || name == "datetrunc") && call.GetChildren().size() == 2;
}

void PreventWrongCastBounds(ClientContext &context, BoundFunctionExpression &cast) {
	if (IsCastWithWrongBounds(context, cast) && !cast.IsFoldable()) {
		// DuckDB derives its own bounds only for the cast of a column.
		AddWidenedBounds(context, cast.GetChildrenMutable().back());
	}
}

void AddTruncationBounds(ClientContext &context, unique_ptr<Expression> &expression) {
	auto &call = expression->Cast<BoundFunctionExpression>();
	auto type = call.GetExpressionType();
	vector<unique_ptr<Expression>> bounds;
	if (BoundComparisonExpression::IsComparison(call)) {
		auto &left = *BoundComparisonExpression::LeftMutable(call);
		auto &right = *BoundComparisonExpression::RightMutable(call);
		CollectBounds(context, left, type, right, bounds);
		CollectBounds(context, right, FlipComparisonExpression(type), left, bounds);
	} else if (type == ExpressionType::COMPARE_BETWEEN) {
		using Between = BoundBetweenExpression;
		CollectBounds(context, *Between::InputMutable(call), Between::LowerComparisonType(call),
		              Between::LowerBound(call), bounds);
		CollectBounds(context, *Between::InputMutable(call), Between::UpperComparisonType(call),
		              Between::UpperBound(call), bounds);
	}
	if (!bounds.empty()) {
		auto conjunction = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND);
		conjunction->SetAlias(call.GetAlias());
		bounds.push_back(std::move(expression));
		conjunction->GetChildrenMutable() = std::move(bounds);
		expression = std::move(conjunction);
	}
}

void AddScanBounds(ClientContext &context, LogicalGet &, FunctionData *, vector<unique_ptr<Expression>> &filters) {
	for (auto &filter : filters) {
		if (filter->GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
			AddTruncationBounds(context, filter);
		}
	}
	LogicalFilter::SplitPredicates(filters);
}

} // namespace pailfs
