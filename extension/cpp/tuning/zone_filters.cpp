#include "tuning/zone_filters.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/planner/table_filter_set.hpp"

namespace pailfs {
namespace {

bool IsExcluded(FilterPropagateResult result) {
	return result == FilterPropagateResult::FILTER_ALWAYS_FALSE ||
	       result == FilterPropagateResult::FILTER_FALSE_OR_NULL;
}

} // namespace

ZoneFilters::ZoneFilters(ClientContext &context, ZoneReader &reader, TableFunctionInitInput &input)
    : context(context), reader(reader) {
	if (!input.filters) {
		return;
	}
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	for (auto &entry : *input.filters) {
		auto column = table.GetStorageIndex(input.column_indexes[entry.GetIndex().GetIndex()]);
		if (column.IsRowIdColumn()) {
			row_id_filter = &entry.Filter();
		} else if (reader.HasStatistics(column)) {
			filters.push_back({column, &ExpressionFilter::GetExpressionFilter(entry.Filter(), "ZoneFilters")});
		}
	}
}

bool ZoneFilters::CanMatchSpan(idx_t id, const ZoneSpan &span) {
	if (row_id_filter && IsExcluded(RowGroup::CheckRowIdFilter(*row_id_filter, span.first_row, span.end_row))) {
		return false;
	}
	for (auto filter = filters.begin(); filter != filters.end(); ++filter) {
		auto merged = reader.FindStatistics(id, filter->column, span.first_zone == span.end_zone);
		if (merged && IsExcluded(filter->expression->CheckStatistics(context, merged->statistics))) {
			reader.zones.record_use(id, filter->column.GetPrimaryIndex(), false);
			// The next span is probably excluded by the same filter.
			std::rotate(filters.begin(), filter, filter + 1);
			return false;
		}
	}
	return true;
}

bool ZoneFilters::CanMatchValues(idx_t column, const BaseStatistics &statistics) const {
	return std::none_of(filters.begin(), filters.end(), [&](const Filter &filter) {
		return filter.column.GetPrimaryIndex() == column &&
		       IsExcluded(filter.expression->CheckStatistics(context, statistics));
	});
}

std::optional<ZoneSplit> ZoneFilters::FindSplit(idx_t id) {
	for (auto &filter : filters) {
		ZoneSplit split {filter.column.GetPrimaryIndex(), reader.FindStatistics(id, filter.column, true)};
		if (split.statistics->core && !CanMatchValues(split.column, *split.statistics->core)) {
			return split;
		}
	}
	return std::nullopt;
}

void ZoneFilters::RecordUse(idx_t id, bool is_scanned) const {
	for (auto &filter : filters) {
		reader.zones.record_use(id, filter.column.GetPrimaryIndex(), is_scanned);
	}
}

} // namespace pailfs
