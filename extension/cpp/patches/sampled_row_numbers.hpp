// Makes `row_number() OVER ()` count the rows of a sample. DuckDB would replace it by the row's position in its table.
//
// Reproduction: journal/duckdb-faults/row_number_counts_unsampled_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// If `plan` is a sample, removes the virtual column of row numbers from its scans. To be called before the optimizers.
void HideRowNumbersOfSample(LogicalOperator &plan);

} // namespace pailfs
