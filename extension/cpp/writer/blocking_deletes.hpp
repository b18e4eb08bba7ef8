// Makes a running DELETE a blocker of checkpoints.
//
// It has the shared lock of its table, but no key of the checkpoint lock. A checkpoint would start, and then wait for
// the table without a timeout, while it excludes all commits. So each of its threads takes a key before the table's
// lock.
//
// Reproduction: journal/duckdb-faults/checkpoint_waits_for_running_delete.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// `sink` is a DELETE or a MERGE of a writer's table. Returns the new plan.
PhysicalOperator &BlockCheckpointsDuringDeletes(PhysicalPlanGenerator &planner, PhysicalOperator &sink);

} // namespace pailfs
