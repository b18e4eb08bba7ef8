// Gives DuckDB's own table scan only the row groups of the zones that its filters can match.
#pragma once

#include "common.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "tuning/range_scan.hpp"

#include <optional>

namespace pailfs {

class ZoneReader;

// As the `function_info` of a table scan, it replaces the choice of rows by the scan's filters.
struct RowGroupSelector : TableFunctionInfo {
	// Returns ascending ranges, or nullopt to leave the choice to the filters. It is not called for an index scan.
	virtual std::optional<vector<ScanRange>> SelectRanges(ClientContext &context, TableFunctionInitInput &input,
	                                                      ZoneReader &reader) = 0;
};

// The global state of DuckDB's table scan, with or without zones.
struct ZoneScan {
	// `initialize_scan` creates `stock_state`, and decides whether an index may be used.
	ZoneScan(ClientContext &context, TableFunctionInitInput &input, table_function_init_global_t initialize_scan);

	// If the scan uses zones, the copy of its bind data that `stock_state` refers to. It has no scan order.
	unique_ptr<FunctionData> unordered_bind_data;
	unique_ptr<GlobalTableFunctionState> stock_state;
	// If the scan uses zones, the row groups that it visits, in that order.
	shared_ptr<RowGroupSegmentTree> row_groups;
	// If a selector has chosen parts of row groups, their scan. Each thread reads from it before `stock_state`.
	unique_ptr<RangeScan> ranges;
	// More threads would find no row group.
	idx_t max_thread_count = NumericLimits<idx_t>::Maximum();
};

} // namespace pailfs
