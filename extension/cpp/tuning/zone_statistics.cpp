#include "tuning/zone_statistics.hpp"

#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "duckdb/storage/statistics/string_stats.hpp"

namespace pailfs {
namespace {

bool HasBounds(const BaseStatistics &row_group) {
	return row_group.GetStatsType() == StatisticsType::NUMERIC_STATS ? NumericStats::HasMinMax(row_group)
	                                                                 : StringStats::HasMinMax(row_group);
}

// Adds the `count` row groups whose `get_bound` comes first in `order` to `extremes`.
template <class ORDER>
void AddExtremes(const vector<BaseStatistics> &row_groups, idx_t count, Value (*get_bound)(const BaseStatistics &),
                 ORDER order, std::map<idx_t, BaseStatistics> &extremes) {
	std::vector<pair<Value, idx_t>> bounds;
	for (idx_t index = 0; index < row_groups.size(); index++) {
		if (HasBounds(row_groups[index])) {
			bounds.emplace_back(get_bound(row_groups[index]), index);
		}
	}
	auto end = bounds.begin() + NumericCast<int64_t>(MinValue<idx_t>(count, bounds.size()));
	std::partial_sort(bounds.begin(), end, bounds.end(),
	                  [&](auto &left, auto &right) { return order(left.first, right.first); });
	for (auto bound = bounds.begin(); bound != end; ++bound) {
		extremes.emplace(bound->second, row_groups[bound->second].Copy());
	}
}

} // namespace

MergedStatistics::MergedStatistics(const BaseStatistics &row_group)
    : statistics(row_group.Copy()), has_all_bounds(HasBounds(row_group)) {
}

std::shared_ptr<MergedStatistics> MergedStatistics::SummarizeZone(const vector<BaseStatistics> &row_groups) {
	auto zone = std::make_shared<MergedStatistics>(row_groups[0]);
	if (zone->statistics.GetStatsType() == StatisticsType::NUMERIC_STATS) {
		auto count = count_extremes(row_groups.size());
		AddExtremes(row_groups, count, NumericStats::Min, std::less<>(), zone->extremes);
		AddExtremes(row_groups, count, NumericStats::Max, std::greater<>(), zone->extremes);
	}
	for (idx_t index = 0; index < row_groups.size(); index++) {
		if (index > 0) {
			zone->statistics.Merge(row_groups[index], StatsMergeType::EXPAND_BOUNDS);
			zone->has_all_bounds &= HasBounds(row_groups[index]);
		}
		if (zone->extremes.empty() || zone->extremes.count(index)) {
			continue;
		}
		if (zone->core) {
			zone->core->Merge(row_groups[index], StatsMergeType::EXPAND_BOUNDS);
		} else {
			zone->core = row_groups[index].ToUnique();
		}
	}
	return zone;
}

std::shared_ptr<MergedStatistics> MergedStatistics::Merge(const MergedStatistics &left, const MergedStatistics &right) {
	auto merged = std::make_shared<MergedStatistics>(left.statistics);
	merged->statistics.Merge(right.statistics, StatsMergeType::EXPAND_BOUNDS);
	merged->has_all_bounds = left.has_all_bounds && right.has_all_bounds;
	return merged;
}

} // namespace pailfs
