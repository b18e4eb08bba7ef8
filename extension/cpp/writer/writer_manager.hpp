// A writer's transactions. It replaces DuckDB's automatic checkpoint, which never runs while commits overlap, and
// which can report success for a commit that it has not saved. `pailfs_duckdb::writer::commit` makes the decisions.
//
// Invariants:
// - A commit that succeeds has synced its WAL entries, or the header of a checkpoint that contains it.
// - A catalog change outside the allowlist never reaches the WAL: it commits by a checkpoint, or fails.
//   The same holds for a commit that would exceed the WAL's limit.
// - No transaction starts, and no other commits, between a commit without the WAL and the sync of its checkpoint.
// - After a failed checkpoint the writer has failed, so no later commit builds on an unsaved one.
//
// Reproduction: journal/duckdb-faults/commit_is_lost_after_failed_sync.py
#pragma once

#include "patches/collated_keys.hpp"
#include "replay/omitted_updates.hpp"
#include "replay/replay_manager.hpp"
#include "writer/index_builds.hpp"
#include "writer/row_conflicts.hpp"
#include "writer/sequence_values.hpp"
#include "writer/shared_checkpoints.hpp"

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
	// See SharedCheckpoints::WaitBeforeAlter.
	rust::Box<CheckpointWait> WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive) {
		return checkpoints.WaitBeforeAlter(transaction, is_destructive);
	}
	void WaitForRunningCheckpoint() {
		checkpoints.WaitForRunningCheckpoint();
	}
	std::shared_ptr<StorageLockKey> BlockCheckpoints(DuckTransaction &transaction) {
		return checkpoints.BlockCheckpoints(transaction);
	}
	optional_ptr<MetaTransaction> FindMetaTransaction(DuckTransaction &transaction) {
		return running_transactions.FindMetaTransaction(transaction);
	}
	void StopBackgroundCheckpoints() {
		checkpoints.StopBackgroundCheckpoints();
	}

	const Writer &writer;
	// Its destructor waits for the last sync.
	const rust::Box<CommitGate> gate;
	CollatedKeys collated_keys;
	IndexBuilds index_builds;
	// Each running ALTER that HasHostFunction owns a further reference.
	const std::shared_ptr<void> host_function_token = std::make_shared<bool>();

protected:
	void OnCheckpointLoaded() override;
	void OnCommitCheckpointDecision(const CheckpointDecision &decision, DuckTransaction &transaction) override;

private:
	// Whether the transactions of this thread are those of a recovery or a checkpoint.
	bool IsInternal() const;
	// Lists the changes of `transaction` that decide its route, and completes those that a replay would omit.
	ChangeSummary PrepareChanges(DuckTransaction &transaction, const WalState &wal);
	// Throws only if `transaction` is still running.
	std::optional<ErrorData> TryCommitByCheckpoint(ClientContext &context, DuckTransaction &transaction,
	                                               const ChangeSummary &changes, const WalState &wal);
	ErrorData CommitChanges(ClientContext &context, DuckTransaction &transaction);
	ErrorData CommitToWal(ClientContext &context, DuckTransaction &transaction, const ChangeSummary &changes);
	// `error` can name a key of an unsaved commit. Returns it once that is saved, or else the writer's failure.
	ErrorData ConfirmRefusal(ErrorData error);
	void RollbackChanges(DuckTransaction &transaction);

	// EstimateIndexBytes before the recovery.
	idx_t checkpointed_index_bytes = 0;
	RepeatedUpdates repeated_updates;
	RunningTransactions running_transactions;
	RowConflicts row_conflicts;
	SavedSequences saved_sequences;
	SavedSnapshot saved_snapshot;
	SharedCheckpoints checkpoints;
};

} // namespace pailfs
