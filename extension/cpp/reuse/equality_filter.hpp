// The allowlist of the equality scan: finds the filter of a table scan that limits one column to a few keys.
#pragma once

#include "duckdb/function/table/table_scan.hpp"
#include "reuse/column_encoding.hpp"

namespace pailfs {

struct EqualityFilter {
	// Returns the most selective one, or nullopt if the scan must be DuckDB's.
	static std::optional<EqualityFilter> FindFilter(ClientContext &context, const TableFunctionInitInput &input);

	// The index of the key column among the scan's columns. It can be the row id.
	idx_t position;
	// Each row that the query needs has one of these values. The filter can reject further rows.
	rust::Box<ColumnValues> keys;
	// The same values.
	vector<Value> key_values;
	// An estimate for the key column in the whole table.
	idx_t distinct_count;
};

} // namespace pailfs
