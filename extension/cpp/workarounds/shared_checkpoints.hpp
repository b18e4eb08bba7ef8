// Runs a writer's checkpoints. Whichever thread first finds no blocker commits every waiting transaction without the
// WAL, and saves them all by one checkpoint. `pailfs_duckdb::writer::CheckpointWait` decides how long each one waits.
//
// Reproduction: journal/duckdb-faults/finished_transaction_blocks_checkpoint.py
#pragma once

#include "workarounds/replay_manager.hpp"
#include "workarounds/running_transactions.hpp"

#include <optional>

namespace pailfs {

// While it exists, this thread's transactions belong to a checkpoint, so they neither wait for one nor start one.
class CheckpointScope {
public:
	CheckpointScope();
	CheckpointScope(const CheckpointScope &) = delete;
	~CheckpointScope();
	static bool IsActive();
};

class SharedCheckpoints {
public:
	SharedCheckpoints(ReplayManager &manager, const Writer &writer, RunningTransactions &running_transactions);

	// Commits `transaction` by a checkpoint. It is still running after an exception, or if there is no result, which is
	// possible only for the reason `WalSize`. `wal_bytes` is what it would add to the WAL.
	std::optional<ErrorData> Commit(ClientContext &context, DuckTransaction &transaction, CheckpointReason reason,
	                                idx_t wal_bytes);
	// Waits until no running statement would block the checkpoint of an ALTER of `transaction`. New transactions then
	// pause until the result is dropped or the connection commits.
	rust::Box<CheckpointWait> WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive);
	// Runs CHECKPOINT or FORCE CHECKPOINT. Returns false if other transactions have prevented it.
	bool RunStatement(ClientContext &context, bool is_forced);
	// Never fails, because the caller's commit is saved. The writer's next transaction reports a failed checkpoint.
	void CheckpointIfDue(ClientContext &context, bool is_after_query);
	// Requires the exclusive checkpoint lock. Unless `is_required`, DuckDB skips it if the WAL is empty.
	ErrorData RunCheckpoint(ClientContext &context, bool is_required);
	// Requires DuckDB's transaction lock.
	void RecordCommit(DuckTransaction &transaction);

	// Whether a takeover has failed to checkpoint a schema change that a writer on a mount left in the WAL. Another
	// replay might give it other values, so no commit may follow it there.
	atomic<bool> has_unreliable_wal {false};

private:
	// A transaction that waits for a checkpoint.
	struct Member {
		ClientContext &context;
		DuckTransaction &transaction;
		bool is_destructive;
		bool has_joined = false;
		std::optional<ErrorData> result {};
	};

	// The result of the checkpoint if it has run, or else the blockers, if they are known.
	struct Attempt {
		std::optional<ErrorData> result;
		rust::Vec<Blocker> blockers;
	};

	uint32_t CountThresholds(idx_t added_wal_bytes) const;
	std::optional<ErrorData> WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
	                                           optional_ptr<Member> member);
	// The functions below require `leader_lock`.
	Attempt TryCheckpoint(ClientContext &context, CheckpointWait &wait);
	rust::Vec<Blocker> FindBlockers();
	unique_ptr<StorageLockKey> TryLockExclusively(StorageLockKey &shared_key);
	ErrorData CommitMembers(ClientContext &context);
	ErrorData CommitMember(Member &member);

	ReplayManager &manager;
	AttachedDatabase &database;
	const Writer &writer;
	RunningTransactions &running_transactions;
	// The last commit that has updated rows or dropped a table. A checkpoint destroys their old values and blocks.
	atomic<transaction_t> last_destructive_commit {0};
	atomic<bool> has_automatic_attempt {false};
	// Held for an attempt and its checkpoint. It guards `members` and their results.
	std::timed_mutex leader_lock;
	vector<Member *> members;
};

} // namespace pailfs
