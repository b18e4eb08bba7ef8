// The filters that can be a window of a partial aggregate: ranges that statistics can prove true for whole row groups.
#pragma once

#include "duckdb/planner/filter/expression_filter.hpp"
#include "reuse/key_writer.hpp"
#include "tuning/zone_reader.hpp"

namespace pailfs {

enum class Verdict : uint8_t { NO_ROW_PASSES, UNDECIDED, ALL_ROWS_PASS };

class RangeFilter {
public:
	// Whether `comparison`, on a column of `type`, qualifies.
	static bool IsRange(ExpressionType comparison, const LogicalType &type);

	// `position` is that of `column` in the scan. `condition` refers to it as its input 0.
	RangeFilter(idx_t position, StorageIndex column, const Expression &condition, bool is_optional);

	// If `rejects_null`, ALL_ROWS_PASS is about the other rows. So a key must then say that NULL is rejected.
	Verdict CheckStatistics(ClientContext &context, const BaseStatistics &statistics) const;
	// Whether the filter is decided for one of a few zones. Also true if none of them has known statistics.
	bool IsWindow(ClientContext &context, ZoneReader &reader, bool may_read) const;

	idx_t position;
	StorageIndex column;
	ReuseKey key;
	// Whether this is a comparison of the column, or of its cast to TIMESTAMPTZ, with constants.
	bool rejects_null;

private:
	// Whether `filter` refers to the column after its cast to TIMESTAMPTZ, for which DuckDB derives no bounds.
	bool has_zone_cast = false;
	std::shared_ptr<const ExpressionFilter> filter;
};

} // namespace pailfs
