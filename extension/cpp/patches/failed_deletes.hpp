// Unlocks the rows that a failed statement has deleted without an undo entry.
//
// DuckDB marks a vector's rows as deleted before it allocates that entry. If memory runs out in between, the rollback
// misses them, and every later DELETE of them is a conflict.
//
// Reproduction: journal/duckdb-faults/failed_delete_leaves_rows_locked.py
#pragma once

#include "common.hpp"

namespace pailfs {

// To be called before `context` executes a statement that changes a writer's database.
void RegisterDeleteCleanup(ClientContext &context);

} // namespace pailfs
