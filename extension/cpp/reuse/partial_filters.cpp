#include "reuse/partial_filters.hpp"

#include "duckdb/planner/expression_iterator.hpp"

namespace pailfs {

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
    : position(position), column(std::move(column)), rejects_null(!is_optional),
      filter(std::make_shared<ExpressionFilter>(condition.Copy())) {
	ExpressionIterator::EnumerateChildren(condition, [&](const Expression &operand) {
		rejects_null &= operand.GetExpressionClass() == ExpressionClass::BOUND_REF ||
		                operand.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
	});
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
	switch (filter->CheckStatistics(context, statistics)) {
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
