// DuckDB's own table scan, whose callbacks the extension wraps.
#pragma once

#include "common.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/planner/table_filter_set.hpp"

namespace pailfs {

inline const TableFunction &GetStockScan() {
	static const auto function = TableScanFunction::GetFunction();
	return function;
}

// Returns the position in `input.column_indexes` of the scan's only filter, if that is on a stored column. DuckDB uses
// an index for no other scan.
inline optional_idx FindOnlyFilter(const TableFunctionInitInput &input) {
	if (!input.filters || input.filters->FilterCount() != 1) {
		return {};
	}
	for (idx_t position = 0; position < input.column_indexes.size(); position++) {
		if (input.filters->HasFilter(ProjectionIndex(position)) && !input.column_indexes[position].IsVirtualColumn()) {
			return position;
		}
	}
	return {};
}

} // namespace pailfs
