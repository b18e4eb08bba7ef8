// Makes ASOF RIGHT JOIN and ASOF FULL JOIN return the rows of a hash partition that has no left row.
//
// Each search for a task advances a partition by one stage, and such a partition has a stage without tasks. The join
// then ends early, or waits forever. Its replacement runs on one thread, and repeats an unsuccessful search.
//
// Reproduction: journal/duckdb-faults/asof_join_loses_right_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Returns whether `plan` is an ASOF RIGHT JOIN or an ASOF FULL JOIN.
bool IsOuterAsOfJoin(LogicalOperator &plan);

// To be called after the optimizers.
void CorrectAsOfJoins(unique_ptr<LogicalOperator> &plan);

} // namespace pailfs
