// Turns off clustered updates in a hash aggregate whose only group column can alternate between a dictionary vector and
// a constant one, as the columns of an outer join and the result of a CASE do.
//
// The hash table caches the state addresses of a dictionary, and their common high 32 bits. A constant vector replaces
// only those bits. The dictionary's next clustered update then writes a multiple of 4 GiB away from its states, which
// crashes the process or loses rows.
//
// Reproduction: journal/duckdb-faults/outer_join_corrupts_aggregate.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// To be called after the optimizers, or instead of them. EXPLAIN shows each changed call as `unclustered_NAME`.
void PreventClusteredUpdates(LogicalOperator &plan);

} // namespace pailfs
