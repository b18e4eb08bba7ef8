// Commits a group of transactions without the WAL, and saves them all by one checkpoint.
//
// Reproduction: journal/duckdb-faults/finished_transaction_blocks_checkpoint.py
#pragma once

#include "replay/replay_manager.hpp"
#include "writer/running_transactions.hpp"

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

class CheckpointGroup {
public:
	// A transaction that waits for a checkpoint.
	struct Member {
		Member(ClientContext &context, DuckTransaction &transaction, bool is_required);

		ClientContext &context;
		DuckTransaction &transaction;
		bool is_destructive;
		// Whether the transaction needs the checkpoint, because it must not commit to the WAL.
		bool is_required;
		bool has_joined = false;
		// Set once another thread has ended the transaction. Without an error, it has a `membership`.
		std::optional<ErrorData> result;
		std::optional<rust::Box<GroupMember>> membership;
	};

	CheckpointGroup(ReplayManager &manager, const Writer &writer, const CommitGate &gate,
	                RunningTransactions &running_transactions);

	// DuckDB skips a checkpoint while an index that it cannot bind has row changes from the replay. Returns the name of
	// such a table, unless `transaction` drops an index of it.
	string FindTableWithBufferedReplays(DuckTransaction &transaction);
	rust::Vec<Blocker> FindBlockers();
	// Releases the keys of members and of finished transactions, which `shared_key` replaces.
	unique_ptr<StorageLockKey> TryLockExclusively(StorageLockKey &shared_key);
	// Requires the exclusive checkpoint lock, and that no transaction starts or commits. Empties `members`.
	ErrorData CommitMembers(ClientContext &context, bool may_vacuum);
	// Requires the exclusive checkpoint lock. Unless `is_required`, DuckDB skips it if the WAL is empty.
	ErrorData RunCheckpoint(ClientContext &context, bool is_required, bool may_vacuum);
	// Returns the error of `checkpoint`, and ends the writer if that `is_required`, or if DuckDB had begun it.
	ErrorData CatchCheckpointError(bool is_required, const std::function<void()> &checkpoint);
	// Returns the error of `checkpoint`, whose sync it leaves to the gate. Requires the exclusive commit permit.
	ErrorData DeferSync(GroupKind kind, const std::function<ErrorData()> &checkpoint);
	// Requires DuckDB's transaction lock.
	void RecordCommit(DuckTransaction &transaction);

	// Whether a takeover has failed to checkpoint a schema change that a writer on a mount left in the WAL. Another
	// replay might give it other values, so no commit may follow it there. The same holds after RepairForeignKeys.
	atomic<bool> has_unreliable_wal {false};
	// The last commit that has updated rows, dropped a table, or dropped or converted a column. A checkpoint destroys
	// their old values and blocks.
	atomic<transaction_t> last_destructive_commit {0};
	vector<Member *> members;

private:
	ErrorData CommitMember(Member &member);

	ReplayManager &manager;
	AttachedDatabase &database;
	const Writer &writer;
	const CommitGate &gate;
	RunningTransactions &running_transactions;
};

} // namespace pailfs
