// Runs a writer's FORCE CHECKPOINT on its client's thread.
//
// DuckDB runs it as a task, which waits for other transactions. After `SET threads`, the end of every statement waits
// until all threads of the pool are idle, so those transactions could never end.
//
// Reproduction: journal/duckdb-faults/forced_checkpoint_deadlocks.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Makes each `force_checkpoint` of a writer in `plan` run when the statement's tasks are scheduled.
void MoveForcedCheckpoints(ClientContext &context, LogicalOperator &plan);

} // namespace pailfs
