// Undoes the pruning of row groups for ORDER BY ... LIMIT ... OFFSET, which returns wrong rows.
//
// - For LIMIT, DuckDB drops row groups by a minimum or maximum that can belong to a deleted row.
// - For OFFSET, it skips row groups by their row counts. That ignores a second sort key among NULLs, an `unnest` that
//   multiplies the rows, and a LIMIT that is a percentage of all rows.
//
// The scan keeps its order of row groups, so the dynamic filter of a top-N still skips most of them.
//
// Reproduction: journal/duckdb-faults/top_n_ignores_deleted_rows.py
// Reproduction: journal/duckdb-faults/offset_skips_wrong_row_groups.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// Keeps DuckDB from deducting row groups from the OFFSET of `plan`, if that is a LIMIT. For the small remainder it
// would choose a top-N, which cannot spill. To be called before the optimizers, after the scans' callbacks have been
// set.
void PreventOffsetPruning(LogicalOperator &plan);

// Makes the table scan `scan` return all of its row groups. Each of its ancestors then needs RestoreOffset.
void ClearRowGroupPruning(LogicalGet &scan);

// Gives a LIMIT or a top-N the offset that the statement has, from which DuckDB has deducted the skipped rows.
// PreventOffsetPruning misses a scan that an optimizer moves or copies below the LIMIT, so a top-N can need a sort.
void RestoreOffset(LogicalOperator &ancestor);

} // namespace pailfs
