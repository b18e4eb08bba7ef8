#include "reuse/partial_filters.hpp"

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "patches/local_time_bounds.hpp"

namespace pailfs {
namespace {

// Whether `operand` casts a DATE or TIMESTAMP column to TIMESTAMPTZ, as a comparison with `now()` does.
bool IsZoneCast(const Expression &operand) {
	if (!BoundCastExpression::IsCast(operand) || operand.GetReturnType().id() != LogicalTypeId::TIMESTAMP_TZ) {
		return false;
	}
	auto &column = BoundCastExpression::Child(operand.Cast<BoundFunctionExpression>());
	auto type = column.GetReturnType().id();
	return column.GetExpressionClass() == ExpressionClass::BOUND_REF &&
	       (type == LogicalTypeId::DATE || type == LogicalTypeId::TIMESTAMP);
}

// Returns statistics for that cast of a column with the statistics `local`. A UTC offset is less than a day.
BaseStatistics ConvertLocalTimes(ClientContext &context, const BaseStatistics &local) {
	auto converted = NumericStats::CreateUnknown(LogicalType::TIMESTAMP_TZ);
	converted.CopyValidity(local);
	Value calendar;
	if (!NumericStats::HasMinMax(local) ||
	    (context.TryGetCurrentSetting("Calendar", calendar) && calendar.ToString() != "gregorian")) {
		return converted;
	}
	auto unit = local.GetType().id() == LogicalTypeId::DATE ? Interval::MICROS_PER_DAY : 1;
	auto get_micros = [&](const Value &bound) {
		auto count = unit == 1 ? bound.GetValueUnsafe<int64_t>() : bound.GetValueUnsafe<int32_t>();
		int64_t micros = 0;
		return __builtin_mul_overflow(count, unit, &micros) ? INT64_MAX : micros;
	};
	auto min = get_micros(NumericStats::Min(local));
	auto max = get_micros(NumericStats::Max(local));
	if (CanAddMargin(min) && CanAddMargin(max)) {
		auto margin = HasUtcTimeZone(context) ? 0 : Interval::MICROS_PER_DAY;
		NumericStats::SetMin(converted, Value::TIMESTAMPTZ(timestamp_tz_t(min - margin)));
		NumericStats::SetMax(converted, Value::TIMESTAMPTZ(timestamp_tz_t(max + margin)));
	}
	return converted;
}

} // namespace

bool RangeFilter::IsRange(ExpressionType comparison, const LogicalType &type) {
	switch (comparison) {
	case ExpressionType::COMPARE_LESSTHAN:
	case ExpressionType::COMPARE_LESSTHANOREQUALTO:
	case ExpressionType::COMPARE_GREATERTHAN:
	case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
	case ExpressionType::COMPARE_BETWEEN:
		// The bounds of a floating-point column can omit NaN.
		return BaseStatistics::GetStatsType(type) == StatisticsType::NUMERIC_STATS && !type.IsFloating() &&
		       type.InternalType() != PhysicalType::INTERVAL;
	default:
		return false;
	}
}

RangeFilter::RangeFilter(idx_t position, StorageIndex column, const Expression &condition, bool is_optional)
    : position(position), column(std::move(column)), rejects_null(!is_optional) {
	auto checked = condition.Copy();
	idx_t variable_count = 0;
	ExpressionIterator::EnumerateChildren(*checked, [&](const Expression &operand) {
		variable_count += operand.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT;
	});
	ExpressionIterator::EnumerateChildren(*checked, [&](unique_ptr<Expression> &operand) {
		if (variable_count == 1 && IsZoneCast(*operand)) {
			has_zone_cast = true;
			operand = make_uniq<BoundReferenceExpression>(LogicalType::TIMESTAMP_TZ, 0U);
		}
		rejects_null &= operand->GetExpressionClass() == ExpressionClass::BOUND_REF ||
		                operand->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
	});
	filter = std::make_shared<ExpressionFilter>(std::move(checked));
	KeyWriter writer;
	writer.WriteNumber(position);
	writer.WriteNumber(is_optional);
	writer.WriteObject(condition);
	key = writer.ComputeKey();
}

Verdict RangeFilter::CheckStatistics(ClientContext &context, const BaseStatistics &statistics) const {
	if (rejects_null && statistics.CanHaveNull() && statistics.CanHaveNoNull()) {
		auto values = statistics.Copy();
		values.Set(StatsInfo::CANNOT_HAVE_NULL_VALUES);
		return CheckStatistics(context, values);
	}
	auto result = has_zone_cast ? filter->CheckStatistics(context, ConvertLocalTimes(context, statistics))
	                            : filter->CheckStatistics(context, statistics);
	switch (result) {
	case FilterPropagateResult::FILTER_ALWAYS_TRUE:
		return Verdict::ALL_ROWS_PASS;
	case FilterPropagateResult::FILTER_ALWAYS_FALSE:
	case FilterPropagateResult::FILTER_FALSE_OR_NULL:
		return Verdict::NO_ROW_PASSES;
	default:
		return Verdict::UNDECIDED;
	}
}

bool RangeFilter::IsWindow(ClientContext &context, ZoneReader &reader, bool may_read) const {
	auto zone_count = reader.zones.get_first_region();
	auto has_statistics = false;
	for (auto zone : {zone_count - 1, size_t(0), zone_count / 2}) {
		auto merged = reader.FindStatistics(zone, column, may_read);
		// One outlier must not hide a window.
		if (merged &&
		    CheckStatistics(context, merged->core ? *merged->core : merged->statistics) != Verdict::UNDECIDED) {
			return true;
		}
		has_statistics |= merged != nullptr;
	}
	return !has_statistics;
}

} // namespace pailfs
