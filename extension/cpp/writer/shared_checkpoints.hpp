// The wait for a writer's checkpoints. Whichever thread first finds no blocker runs one for every waiting transaction.
// `pailfs_duckdb::writer::CheckpointWait` decides how long each one waits.
//
// Invariants:
// - No commit overlaps a checkpoint. DuckDB keeps the keys of such a commit in separate indexes, and fails on some.
// - A checkpoint vacuums only while no transaction runs, and none starts until it ends. A vacuum changes row ids and
//   row groups, which a query or a transaction can have recorded.
//
// Reproduction: journal/duckdb-faults/checkpoint_changes_row_ids.py
// Reproduction: journal/duckdb-faults/foreign_key_fails_during_checkpoint.py
// Reproduction: journal/duckdb-faults/finished_transaction_blocks_checkpoint.py
#pragma once

#include "writer/checkpoint_group.hpp"

#include <optional>

namespace pailfs {

class SharedCheckpoints {
public:
	SharedCheckpoints(ReplayManager &manager, const Writer &writer, RunningTransactions &running_transactions);

	// Commits `transaction` by a checkpoint. It is still running after an exception, or if there is no result, which is
	// possible only for the reason `WalSize`. `wal_bytes` is what it would add to the WAL.
	std::optional<ErrorData> Commit(ClientContext &context, DuckTransaction &transaction, CheckpointReason reason,
	                                idx_t wal_bytes);
	// Returns whether a commit of `wal_bytes` must use CommitAtWalLimit.
	bool ExceedsWalLimit(idx_t wal_bytes) const;
	// Commits `transaction` by a checkpoint, and cancels the transactions that keep blocking that. It is still running
	// after an exception.
	std::optional<ErrorData> CommitAtWalLimit(ClientContext &context, DuckTransaction &transaction, idx_t wal_bytes);
	// Waits until no running statement would block the checkpoint of an ALTER of `transaction`. New transactions then
	// pause until the result is dropped or the connection commits.
	rust::Box<CheckpointWait> WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive);
	// Returns the commit permit for a checkpoint, or nothing once that `is_blocked`. The permit's holder can be a
	// statement that waits for the calling thread, if that belongs to DuckDB's pool.
	std::optional<rust::Box<Permit>> LockCommitsUnlessBlocked(const std::function<bool()> &is_blocked);
	// Runs CHECKPOINT or FORCE CHECKPOINT. Returns false if other transactions have prevented it.
	bool RunStatement(ClientContext &context, bool is_forced);
	// Never fails, because the caller's commit is saved. The writer's next transaction reports a failed checkpoint.
	void CheckpointIfDue(ClientContext &context, bool is_after_query);
	// Counts `bytes` toward `checkpoint_threshold` until the next checkpoint, and also `logged_bytes` toward the WAL's
	// limit. To be called before each commit to the WAL.
	void AddReplayedIndexBytes(idx_t bytes, idx_t logged_bytes = 0);

private:
	using Member = CheckpointGroup::Member;

	// The result of the checkpoint if it has run, or else the blockers, if they are known.
	struct Attempt {
		std::optional<ErrorData> result;
		rust::Vec<Blocker> blockers;
	};

	idx_t GetReplayedIndexBytes() const;
	// Includes the replayed index entries.
	idx_t GetWalBytes() const;
	// Also includes the index entries of the WAL's own rows.
	idx_t GetLimitedBytes() const;
	uint32_t CountThresholds(idx_t added_wal_bytes) const;
	std::optional<ErrorData> CommitAsMember(Member &member, CheckpointWait &wait);
	void CancelBlockers(CheckpointWait &wait, const rust::Vec<Blocker> &blockers);
	// Updates the status, and logs the start of a postponement.
	void ReportWalSize();
	std::optional<ErrorData> WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
	                                           optional_ptr<Member> member);
	// Requires `leader_lock`.
	Attempt TryCheckpoint(ClientContext &context, CheckpointWait &wait);

	ReplayManager &manager;
	AttachedDatabase &database;
	const Writer &writer;
	RunningTransactions &running_transactions;
	atomic<idx_t> replayed_index_bytes {0};
	atomic<idx_t> logged_index_bytes {0};
	atomic<bool> has_automatic_attempt {false};
	// Held for an attempt and its checkpoint. It guards the members of `group` and their results.
	std::timed_mutex leader_lock;

public:
	CheckpointGroup group;
};

} // namespace pailfs
