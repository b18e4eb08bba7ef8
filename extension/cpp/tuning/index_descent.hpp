// Loads the index nodes of a lookup's keys before DuckDB scans the index.
//
// DuckDB reads one node at a time, for one key at a time, and meanwhile holds locks that every lookup in the table
// needs. This descent holds them only while it walks nodes that are in memory.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// DuckDB uses an index only for a scan with one filter, and a join adds filters of its own, which only skip rows early.
// This removes those from each scan in `plan` whose one filter is a set of unique keys.
void RemoveJoinFiltersOfLookups(LogicalOperator &plan);

// Returns the name of the index that DuckDB tries for the scan `input`. Loads nodes only if the filter is a set of
// keys.
std::optional<Identifier> DescendIndex(ClientContext &context, TableFunctionInitInput &input);

} // namespace pailfs
