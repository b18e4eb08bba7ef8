// The filters of a scan that zones can evaluate.
#pragma once

#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "tuning/zone_reader.hpp"

#include <optional>

namespace pailfs {

// A zone's statistics of one column, which have a core and extremes.
struct ZoneSplit {
	idx_t column;
	std::shared_ptr<const MergedStatistics> statistics;
};

class ZoneFilters {
public:
	ZoneFilters(ClientContext &context, ZoneReader &reader, TableFunctionInitInput &input);

	// Whether a row of the span `id` can pass. Reads statistics only for a zone that the known ones do not exclude.
	bool CanMatchSpan(idx_t id, const ZoneSpan &span);
	// Whether a row can pass if `statistics` cover its value of `column`.
	bool CanMatchValues(idx_t column, const BaseStatistics &statistics) const;
	// Returns the statistics of the zone `id` for a filtered column whose core cannot pass, if there is one.
	std::optional<ZoneSplit> FindSplit(idx_t id);
	// Records that the scan has needed the filtered columns of the zone `id`, in all row groups if `is_scanned`.
	void RecordUse(idx_t id, bool is_scanned) const;

private:
	struct Filter {
		StorageIndex column;
		const ExpressionFilter *expression;
	};

	ClientContext &context;
	ZoneReader &reader;
	optional_ptr<const TableFilter> row_id_filter;
	vector<Filter> filters;
};

} // namespace pailfs
