// The statistics of one column in a run of row groups. See journal/zone-maps.md.
#pragma once

#include "common.hpp"
#include "duckdb/storage/statistics/base_statistics.hpp"

#include <map>

namespace pailfs {

struct MergedStatistics : ZoneStatistics {
	explicit MergedStatistics(const BaseStatistics &row_group);
	// Merges the stored row groups of one zone, and separates their extremes.
	static std::shared_ptr<MergedStatistics> SummarizeZone(const vector<BaseStatistics> &row_groups);
	// The result has no extremes.
	static std::shared_ptr<MergedStatistics> Merge(const MergedStatistics &left, const MergedStatistics &right);

	BaseStatistics statistics;
	// Whether every row group has a minimum and a maximum. DuckDB otherwise answers no aggregate from statistics.
	bool has_all_bounds;
	// The row groups with the highest and the lowest values, by their index in the zone. One outlier would otherwise
	// make a scan load the whole zone.
	std::map<idx_t, BaseStatistics> extremes;
	// Covers all other row groups. Null if there are no extremes.
	unique_ptr<BaseStatistics> core;
};

} // namespace pailfs
