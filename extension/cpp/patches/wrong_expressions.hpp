// Corrects the expressions and plans that DuckDB would simplify or evaluate wrongly.
//
// - The statistics of `date_part` take the bounds of a TIMESTAMP_NS for microseconds.
// - A comparison with `date_trunc` becomes bounds of its column, which are wrong for a DATE and in a repeated hour.
// - A comparison with a constant drops a TRY_CAST, although that can return NULL.
// - The functions of interval_functions.hpp compare the months and days of intervals first.
// - An index scan fetches the union of a column's IN lists and equalities, and does not apply those lists again.
// - The merge of two equal subplans confuses the columns of two equal scans inside them, as in a self-join.
//
// Reproduction: journal/duckdb-faults/common_subplan_confuses_self_join.py
// Reproduction: journal/duckdb-faults/index_scan_ignores_in_list.py
// Reproduction: journal/duckdb-faults/expressions_select_wrong_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called before the optimizers. An index keeps its expressions, since each process binds them again.
void CorrectExpressions(ClientContext &context, LogicalOperator &plan);

// To be called before the optimizers. Keeps DuckDB from merging the subplans of a source that `plan` scans four times.
void PreventMergesOfSelfJoins(LogicalOperator &plan);

// Returns whether an index scan could return rows that the filter of `input` rejects.
bool HasIntersectedKeyList(const TableFunctionInitInput &input);

} // namespace pailfs
