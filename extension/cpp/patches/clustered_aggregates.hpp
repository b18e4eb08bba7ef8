// Turns off clustered updates in a hash aggregate that can have one group column, above an outer join.
//
// The hash table caches the state addresses of a dictionary vector, and their common high 32 bits. A constant vector,
// such as the NULL of the rows without a match, replaces only those bits. The next clustered update then writes a
// multiple of 4 GiB away from its states, which crashes the process or loses rows.
//
// Reproduction: journal/duckdb-faults/outer_join_corrupts_aggregate.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called after the optimizers, or instead of them. EXPLAIN shows each changed call as `unclustered_NAME`.
void PreventClusteredUpdates(LogicalOperator &plan);

} // namespace pailfs
