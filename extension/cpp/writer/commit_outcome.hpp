// Makes a commit whole or absent, and determines which it is.
//
// DuckDB can fail at any step of a commit or a rollback, as when memory runs out, and its revert can then be missing or
// fail too. It also reports an error that follows the commit's sync as the commit's own.
//
// Invariants:
// - Changes that may be half applied end the writer before another commit or a checkpoint can save them.
// - A commit has succeeded if and only if the sync at its commit point has. Only a failure of that sync leaves the
//   outcome unknown.
//
// Reproduction: journal/duckdb-faults/conflict_in_commit_invalidates_instance.py
#pragma once

#include "replay/replay_manager.hpp"
#include "writer/unlocked_syncs.hpp"

namespace pailfs {

// Runs DuckDB's commit of `transaction`, which has passed ValidateCommit under the same commit permit. Any error other
// than a reverted conflict ends `writer`.
ErrorData ApplyCommit(ReplayManager &manager, const Writer &writer, ClientContext &context,
                      DuckTransaction &transaction);

// Runs DuckDB's rollback of `transaction`. An error ends `writer`, which then saves nothing more.
void ApplyRollback(ReplayManager &manager, const Writer &writer, DuckTransaction &transaction);

// The write whose sync saves a commit.
enum class CommitPoint : uint8_t { WAL_APPEND, HEADER_WRITE };

// Runs `operation`, and returns its error unless the sync at `commit_point` has succeeded. `unlocked_syncs` is set if
// DuckDB holds its transaction lock during that sync.
ErrorData SaveCommit(const Writer &writer, CommitPoint commit_point, const std::function<ErrorData()> &operation,
                     optional_ptr<UnlockedSyncs> unlocked_syncs = nullptr);

// Whether the commit for which SaveCommit has returned `error` may have been saved.
bool HasUnknownOutcome(const ErrorData &error);

// The file system calls this after each write that can be a commit point, and runs each sync through ObserveSync.
void RecordFileWrite(CommitPoint write);
void ObserveSync(const std::function<void()> &sync);

} // namespace pailfs
