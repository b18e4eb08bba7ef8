// Makes a commit whole or absent, and determines which it is.
//
// DuckDB can fail at any step of a commit or a rollback, as when memory runs out, and its revert can then be missing or
// fail too. It also reports an error that follows the commit's sync as the commit's own.
//
// Invariants:
// - Changes that may be half applied end the writer before another commit or a checkpoint can save them.
// - A commit that DuckDB has applied gets the outcome of its group, whatever fails later.
//
// Reproduction: journal/duckdb-faults/conflict_in_commit_invalidates_instance.py
#pragma once

#include "pailfs-extension/src/commits/bridge.rs.h"
#include "replay/replay_manager.hpp"

namespace pailfs {

// Runs DuckDB's commit of `transaction`, which has passed ValidateCommit under the same commit permit. Any error other
// than a reverted conflict ends `writer`.
ErrorData ApplyCommit(ReplayManager &manager, const Writer &writer, ClientContext &context,
                      DuckTransaction &transaction);

// Runs DuckDB's rollback of `transaction`. An error ends `writer`, which then saves nothing more.
void ApplyRollback(ReplayManager &manager, const Writer &writer, DuckTransaction &transaction);

// Waits for the sync of the group of `member`. Returns an error unless that has succeeded.
ErrorData WaitForOutcome(GroupMember &member);

// Whether the commit for which WaitForOutcome has returned `error` may have been saved.
bool HasUnknownOutcome(const ErrorData &error);

} // namespace pailfs
