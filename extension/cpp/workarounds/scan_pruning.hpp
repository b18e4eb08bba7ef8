// Turns off the pruning of row groups that returns wrong rows.
//
// Reproduction: journal/duckdb-faults/top_n_ignores_deleted_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// For ORDER BY ... LIMIT, DuckDB drops row groups by a minimum or maximum that can belong to a deleted row. Without
// `row_limit` it still scans them in that order, and the dynamic filter of the top-N skips them.
void ClearRowLimit(LogicalGet &scan);

} // namespace pailfs
