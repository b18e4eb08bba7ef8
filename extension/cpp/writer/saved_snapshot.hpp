// Hides the commits of a shared group, which DuckDB has applied, until their sync has saved them.
//
// DuckDB syncs its WAL once for each commit, and under the transaction lock, which every rollback and the end of every
// query need. Here that sync is deferred, so DuckDB considers a commit complete before it is saved.
//
// Invariants:
// - While such a group is unsaved, an idle transaction has the snapshot that precedes it. So DuckDB keeps the old
//   values and the deleted keys of that snapshot.
// - A transaction that starts meanwhile gets that snapshot, as if it had started just before the group's first commit.
// - The group has no catalog change, so that snapshot has the current catalog version.
//
// Reproduction: journal/duckdb-faults/sync_blocks_rollback.py
#pragma once

#include "pailfs-extension/src/commits/bridge.rs.h"
#include "replay/replay_manager.hpp"

namespace pailfs {

class SavedSnapshot {
public:
	SavedSnapshot(ReplayManager &manager, const Writer &writer, const CommitGate &gate)
	    : manager(manager), writer(writer), gate(gate) {
	}

	// Starts a transaction that sees no commit of an unsaved shared group.
	DuckTransaction &StartTransaction(ClientContext &context);
	// Precedes each commit of a shared group, and requires its permit.
	void RetainSnapshot(ClientContext &context);
	// To be called by each member of a shared group that is saved, before it leaves. One of them ends the snapshot.
	void ReleaseSavedSnapshot();
	// Ends the snapshot of a group whose members have all failed or left. Requires that no commit is unsaved.
	void ReleaseAnySnapshot();

private:
	DuckTransaction &StartIdleTransaction(ClientContext &context);
	void ReleaseSnapshotBefore(uint64_t end_group_id);

	ReplayManager &manager;
	const Writer &writer;
	const CommitGate &gate;
	// The unsaved group at the last call of ReleaseSavedSnapshot.
	atomic<uint64_t> last_release_group_id {0};
	// Guards the fields below. So no idle transaction ends between another one's start and the change of its bound.
	mutex lock;
	optional_ptr<DuckTransaction> idle_transaction;
	uint64_t group_id = 0;
};

} // namespace pailfs
