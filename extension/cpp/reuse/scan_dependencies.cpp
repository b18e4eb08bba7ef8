#include "reuse/scan_dependencies.hpp"

#include "reuse/scan_conditions.hpp"
#include "tuning/change_keys.hpp"
#include "tuning/table_names.hpp"

namespace pailfs {
namespace {

// Returns false if the change log cannot compare `range`.
bool TryConvertRange(const ValueRange &range, const LogicalType &type, vector<KeyRange> &converted) {
	auto low = range.low.IsNull() ? INT64_MIN : FindChangeKey(range.low);
	auto high = range.high.IsNull() ? INT64_MAX : FindChangeKey(range.high);
	// A range is one value, or has only one limit.
	if (!low || !high || ((range.low.IsNull() || range.high.IsNull()) && !HasOrderedChangeKeys(type))) {
		return false;
	}
	converted.push_back({*low, *high});
	return true;
}

void AddScan(LogicalGet &scan, const vector<ScanCondition> &conditions, ResultDraft &draft) {
	auto &table = *scan.GetTable();
	auto get_definition = [&](const ColumnIndex &column) -> auto & { return table.GetColumn(column.ToLogical()); };
	rust::Vec<uint64_t> read_columns;
	auto reads_row_ids = false;
	for (auto &column : scan.GetColumnIds()) {
		if (column.IsVirtualColumn()) {
			reads_row_ids |= !column.IsEmptyColumn();
		} else if (!get_definition(column).Generated()) {
			read_columns.push_back(get_definition(column).Physical().index);
		}
	}
	draft.add_scan(GetQualifiedName(table), std::move(read_columns), reads_row_ids);
	for (auto &condition : conditions) {
		auto &column = scan.GetColumnIndex(condition.column);
		if (column.IsVirtualColumn() || get_definition(column).Generated()) {
			continue;
		}
		auto &definition = get_definition(column);
		vector<KeyRange> ranges;
		auto try_convert = [&](auto &range) { return TryConvertRange(range, definition.Type(), ranges); };
		if (std::all_of(condition.ranges.begin(), condition.ranges.end(), try_convert)) {
			draft.add_condition(definition.Physical().index, {ranges.data(), ranges.size()});
		}
	}
}

} // namespace

void AddScanDependencies(ClientContext &context, LogicalOperator &plan, ResultDraft &draft) {
	VisitScanConditions(context, plan, [&](auto &scan, auto &conditions) { AddScan(scan, conditions, draft); });
}

} // namespace pailfs
