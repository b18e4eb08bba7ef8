// Has the daemon download the blocks of an index lookup at once. DuckDB reads them one at a time: each index node, then
// each column of each row. See journal/lookup-prefetch.md.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "duckdb/storage/storage_index.hpp"

namespace pailfs {

// Tells each scan that feeds an UPDATE or a DELETE in `plan` which columns that statement reads by row id.
void MarkChangedColumns(LogicalOperator &plan);

class LookupPrefetch {
public:
	// Loads the index nodes of the scan `input`. To be called before DuckDB initializes that scan.
	LookupPrefetch(ClientContext &context, TableFunctionInitInput &input);
	// If `state` is DuckDB's index scan, requests the blocks of the rows that it fetches next.
	void PrefetchRows(ClientContext &context, const GlobalTableFunctionState &state) const;

private:
	TableCatalogEntry &table;
	std::optional<Identifier> index_name;
	vector<StorageIndex> changed_columns;
};

} // namespace pailfs
