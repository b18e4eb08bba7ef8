#include "patches/local_time_bounds.hpp"

#include "duckdb/function/function_binder.hpp"
#include "duckdb/main/client_context.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"

namespace pailfs {
namespace {

constexpr auto WIDEN_BOUNDS = "__internal_pailfs_widen_bounds";

unique_ptr<BaseStatistics> WidenBounds(ClientContext &, FunctionStatisticsInput &input) {
	auto &source = input.child_stats[0];
	if (!HasTimeZone(source.GetType()) || !NumericStats::HasMinMax(source)) {
		return nullptr;
	}
	auto minimum = NumericStats::Min(source).GetValueUnsafe<int64_t>();
	auto maximum = NumericStats::Max(source).GetValueUnsafe<int64_t>();
	if (!CanAddMargin(minimum) || !CanAddMargin(maximum) || minimum > maximum) {
		return nullptr;
	}
	auto is_nanoseconds = source.GetType().id() == LogicalTypeId::TIMESTAMP_TZ_NS;
	auto margin = MAX_OFFSET_CHANGE_DAYS * (is_nanoseconds ? Interval::NANOS_PER_DAY : Interval::MICROS_PER_DAY);
	auto result = source.ToUnique();
	NumericStats::SetMin<int64_t>(*result, minimum - margin);
	NumericStats::SetMax<int64_t>(*result, maximum + margin);
	return result;
}

} // namespace

bool HasTimeZone(const LogicalType &type) {
	return type.id() == LogicalTypeId::TIMESTAMP_TZ || type.id() == LogicalTypeId::TIMESTAMP_TZ_NS;
}

bool HasUtcTimeZone(ClientContext &context) {
	Value name;
	return context.TryGetCurrentSetting("TimeZone", name) && (name.ToString() == "UTC" || name.ToString() == "Etc/UTC");
}

void AddWidenedBounds(ClientContext &context, unique_ptr<Expression> &time) {
	vector<unique_ptr<Expression>> arguments;
	arguments.push_back(std::move(time));
	time = FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), WIDEN_BOUNDS, std::move(arguments));
}

void WidenLocalTimeBounds(ClientContext &context, BoundFunctionExpression &call) {
	auto &arguments = call.GetChildrenMutable();
	if (!call.Function().HasArgProperties() || arguments.empty()) {
		return;
	}
	// The first argument can name a part of the session's local time, and the last one a time zone.
	if (arguments.back()->GetReturnType().id() != LogicalTypeId::VARCHAR &&
	    (arguments.front()->GetReturnType().id() != LogicalTypeId::VARCHAR || HasUtcTimeZone(context))) {
		return;
	}
	for (auto &argument : arguments) {
		if (HasTimeZone(argument->GetReturnType()) && !argument->IsFoldable()) {
			AddWidenedBounds(context, argument);
		}
	}
}

Expression &SkipWidenedBounds(Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return expression;
	}
	auto &call = expression.Cast<BoundFunctionExpression>();
	return call.Function().GetName() == WIDEN_BOUNDS ? *call.GetChildren()[0] : expression;
}

void RegisterLocalTimeFunction(DatabaseInstance &instance) {
	auto type = LogicalType::TEMPLATE("T");
	ScalarFunction function(WIDEN_BOUNDS, {type}, type, ScalarFunction::NopFunction);
	function.SetStatisticsCallback(WidenBounds);
	ExtensionLoader(instance, "pailfs").RegisterFunction(std::move(function));
}

} // namespace pailfs
