// Refuses a writing CTE before a PIVOT without an IN list. DuckDB copies all CTEs into an additional statement that
// finds the pivot's columns, so each write would run twice.
//
// Reproduction: journal/duckdb-faults/pivot_repeats_writing_cte.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Throws if `plan` is that additional statement, and changes rows.
void RefuseWritesOfPivotQuery(LogicalOperator &plan);

} // namespace pailfs
