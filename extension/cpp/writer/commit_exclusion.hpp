// Keeps a writer's statements from using the rows of a commit that is in progress.
//
// A commit appends its rows to the tables and their indexes first, and can then wait for the store, or fail and revert
// them. DuckDB's schema changes and constraint checks read the tables without a snapshot, and take no commit lock.
//
// - No commit is in progress while an ALTER or a CREATE INDEX executes. Otherwise the new version of the table keeps a
//   reverted row, or the new index lacks a committed one. Once a CREATE INDEX has begun, it admits the row commits of
//   other tables. See IndexBuilds::LockRowCommits.
// - Nor is one while a DROP or a CREATE TABLE changes the catalog, so no table gets a new version between a commit's
//   validation and its end.
// - A constraint error is returned only after the commits in progress have ended, since it can name one of their keys.
//   If one of them has failed the writer, that failure is returned instead.
//
// Reproduction: journal/duckdb-faults/new_index_misses_concurrent_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"

#include <optional>

namespace pailfs {

// Applies these rules to `plan`, whose statement changes a writer's database.
void ExcludeCommits(ClientContext &context, unique_ptr<LogicalOperator> &plan);

// Whether an ALTER of the current query pauses the new transactions of its writer.
bool HasAlterWait(ClientContext &context);

// Returns the wait that has preceded an ALTER of the current query, if any. It pauses new transactions. An ALTER
// that HasHostFunction keeps it until the query has ended.
std::optional<rust::Box<CheckpointWait>> TakeAlterWait(ClientContext &context);

} // namespace pailfs
