// The wait for a writer's checkpoints. Whichever thread first finds no blocker runs one for every waiting transaction.
// `pailfs_duckdb::writer::commit::CheckpointWait` decides how long each one waits. An automatic checkpoint then runs on
// another thread, so the commit that has made it due returns. See journal/background-checkpoints.md.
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

#include "common/background_task.hpp"
#include "writer/checkpoint_group.hpp"
#include "writer/saved_snapshot.hpp"

#include <optional>

namespace pailfs {

class SharedCheckpoints {
public:
	SharedCheckpoints(ReplayManager &manager, const Writer &writer, const CommitGate &gate,
	                  RunningTransactions &running_transactions, SavedSnapshot &saved_snapshot);

	// Commits `transaction` by a checkpoint. It is still running after an exception, or if there is no result, which is
	// possible only for the reason `WalSize`. `wal_bytes` is what it would add to the WAL.
	std::optional<ErrorData> Commit(ClientContext &context, DuckTransaction &transaction, CheckpointReason reason,
	                                idx_t wal_bytes);
	WalState GetWalState() const;
	// Commits `transaction` by a checkpoint, and cancels the transactions that keep blocking that. It is still running
	// after an exception.
	std::optional<ErrorData> CommitAtWalLimit(ClientContext &context, DuckTransaction &transaction, idx_t wal_bytes);
	// Waits until no running statement would block the checkpoint of an ALTER of `transaction`. New transactions then
	// pause until the result is dropped or the connection commits.
	rust::Box<CheckpointWait> WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive);
	// Runs CHECKPOINT or FORCE CHECKPOINT. Returns false if other transactions have prevented it.
	bool RunStatement(ClientContext &context, bool is_forced);
	// Runs `checkpoint`, which is DuckDB's statement inside `transaction`. Returns false as RunStatement does.
	bool RunInTransaction(DuckTransaction &transaction, const std::function<void()> &checkpoint);
	// DuckDB waits for its checkpoint lock without a check for interrupts. This wait has one. The next checkpoint waits
	// for the result's release.
	unique_lock<std::timed_mutex> WaitForRunningCheckpoint();
	// Waits likewise, and makes `transaction` a blocker of checkpoints for the lifetime of the result.
	std::shared_ptr<StorageLockKey> BlockCheckpoints(DuckTransaction &transaction);
	// Never fails, because the caller's commit is saved. The writer's next transaction reports a failed checkpoint.
	void CheckpointIfDue(ClientContext &context, bool is_after_query);
	// Counts `bytes` toward `checkpoint_threshold` until the next checkpoint, and also `logged_bytes` toward the WAL's
	// limit. To be called before each commit to the WAL.
	void AddReplayedIndexBytes(idx_t bytes, idx_t logged_bytes = 0);
	// Waits for a running automatic checkpoint. Later ones run on the thread that has made them due.
	void StopBackgroundCheckpoints() {
		background_task.Stop();
	}

private:
	using Member = CheckpointGroup::Member;

	// The result of the checkpoint if it has run, or else the blockers, if they are known.
	struct Attempt {
		std::optional<ErrorData> result;
		rust::Vec<Blocker> blockers;
	};

	// The right to attempt the automatic checkpoint.
	struct AutomaticClaim {
		rust::Box<Permit> permit;
		atomic<bool> is_in_background {false};
	};

	// What excludes others from a checkpoint. The commit permit is released last.
	struct Exclusion {
		rust::Box<Permit> commit_permit;
		std::optional<rust::Box<Permit>> start_permit;
		std::shared_ptr<AutomaticClaim> claim;
	};

	idx_t GetReplayedIndexBytes() const;
	// Includes the replayed index entries.
	idx_t GetWalBytes() const;
	// Also includes the index entries of the WAL's own rows.
	idx_t GetLimitedBytes() const;
	// Returns the result of GetWalBytes above which a checkpoint is due. Random index keys raise it.
	idx_t GetDueBytes() const;
	uint32_t CountThresholds(idx_t added_wal_bytes) const;
	std::optional<ErrorData> CommitAsMember(Member &member, CheckpointWait &wait);
	void QueueMember(Member &member);
	// Returns false if `member` is not queued, for example because a leader has admitted it.
	bool DequeueMember(Member &member);
	// Moves the queued members into `group`. Requires the leader's permit.
	void AdmitQueuedMembers();
	void CancelBlockers(CheckpointWait &wait, const rust::Vec<Blocker> &blockers);
	// Logs `error`, if there is one, and calls ReportWalSize.
	void ReportAutomaticCheckpoint(const ErrorData &error) noexcept;
	// Updates the status, and logs the start of a postponement.
	void ReportWalSize();
	// Returns the commit permit for a checkpoint, or nothing once that `is_blocked`. The permit's holder can be a
	// statement that waits for the calling thread, if that belongs to DuckDB's pool.
	std::optional<rust::Box<Permit>> LockCommitsUnlessBlocked(const std::function<bool()> &is_blocked);
	// Returns once DuckDB has written the checkpoint, or has begun to in the background. It is not saved yet.
	std::optional<ErrorData> WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
	                                           optional_ptr<Member> member,
	                                           const std::shared_ptr<AutomaticClaim> &claim = nullptr);
	// Requires the leader's permit, which guards the members of `group` and their results.
	Attempt TryCheckpoint(ClientContext &context, CheckpointWait &wait, const std::shared_ptr<AutomaticClaim> &claim);
	// Returns nothing if DuckDB's lock is taken. Calls `on_start` once it no longer needs the leader's permit, unless
	// the group has members.
	std::optional<ErrorData> TryWriteCheckpoint(ClientContext &context, Exclusion &exclusion,
	                                            const std::function<void()> &on_start);
	// Returns false, and leaves `exclusion` to the caller, if `context` has a timeout or no thread has started.
	bool TryStartInBackground(ClientContext &context, std::shared_ptr<Exclusion> &exclusion);

	ReplayManager &manager;
	AttachedDatabase &database;
	const Writer &writer;
	const CommitGate &gate;
	RunningTransactions &running_transactions;
	SavedSnapshot &saved_snapshot;
	atomic<idx_t> replayed_index_bytes {0};
	atomic<idx_t> logged_index_bytes {0};
	// The memory of all indexes of the instance, before the WAL's first commit.
	atomic<idx_t> checkpointed_index_memory {0};
	// Taken under the leader's permit.
	mutex members_lock;
	// The waiting commits that are not in `group` yet. They can leave without the leader's permit.
	vector<Member *> queued_members;
	mutex queue_lock;
	// Held while TryWriteCheckpoint has DuckDB's checkpoint lock.
	std::timed_mutex checkpoint_lock;

public:
	CheckpointGroup group;

private:
	// Its destructor waits for a task that uses the other members.
	BackgroundTask background_task;
};

} // namespace pailfs
