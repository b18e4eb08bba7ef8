// A writer's transactions. It replaces DuckDB's automatic checkpoint, which never runs while commits overlap, and
// which can report success for a commit that it has not saved.
//
// Invariants:
// - A commit that succeeds has synced its WAL entries, or the header of a checkpoint that contains it.
// - A schema change that a replay could not reproduce never reaches the WAL: it commits by a checkpoint, or fails.
// - After a failed checkpoint the writer has failed, so no later commit builds on an unsaved one.
//
// Reproduction: journal/duckdb-faults/commit_is_lost_after_failed_sync.py
#pragma once

#include "workarounds/replay_manager.hpp"

#include <map>
#include <shared_mutex>

namespace pailfs {

class WriterManager : public ReplayManager {
public:
	WriterManager(AttachedDatabase &database, const Writer &writer);

	Transaction &StartTransaction(ClientContext &context) override;
	ErrorData CommitTransaction(ClientContext &context, Transaction &transaction) override;
	void RollbackTransaction(Transaction &transaction) override;
	void Checkpoint(ClientContext &context, bool force) override;

	// Ends DuckDB's recovery, unless it has ended.
	void FinishRecovery();

private:
	// Whether the transactions of this thread are those of a recovery or a checkpoint.
	bool IsInternal() const;
	uint64_t TakeTicket(Transaction &transaction);
	ErrorData CommitChanges(ClientContext &context, DuckTransaction &transaction);
	ErrorData RefuseCommit(DuckTransaction &transaction, const std::exception &exception);
	ErrorData CommitByWal(ClientContext &context, DuckTransaction &transaction, bool has_catalog_changes);
	ErrorData CommitByCheckpoint(ClientContext &context, DuckTransaction &transaction);
	void CheckpointIfDue(ClientContext &context);
	// Requires the exclusive checkpoint lock.
	ErrorData RunCheckpoint(ClientContext &context, bool is_required);
	unique_ptr<StorageLockKey> WaitForCheckpointLock(ClientContext &context, const Pause &pause,
	                                                 optional_ptr<DuckTransaction> transaction, bool must_be_alone);
	void ReleaseFinishedQueries(ClientContext &own_context);

	const Writer &writer;
	// Exclusive for a schema change and for a commit by a checkpoint, and shared by other commits.
	std::shared_mutex commit_lock;
	mutex tickets_lock;
	// The running transactions of users, each with its ticket of the checkpoint gate.
	std::map<DuckTransaction *, uint64_t> tickets;
};

} // namespace pailfs
