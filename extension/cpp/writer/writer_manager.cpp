#include "writer/writer_manager.hpp"

#include "common/cancellation.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/foreign_key_ends.hpp"
#include "replay/storage_upgrade.hpp"
#include "tuning/replayed_indexes.hpp"
#include "tuning/wal_bytes.hpp"
#include "writer/alter_functions.hpp"
#include "writer/cancelled_transactions.hpp"
#include "writer/commit_exclusion.hpp"
#include "writer/commit_outcome.hpp"
#include "writer/commit_validation.hpp"
#include "writer/stored_dependencies.hpp"

namespace pailfs {

WriterManager::WriterManager(AttachedDatabase &database, const Writer &writer)
    : ReplayManager(database), writer(writer), gate(start_commit_gate(writer)), running_transactions(*gate),
      saved_snapshot(*this, writer, *gate), checkpoints(*this, writer, *gate, running_transactions, saved_snapshot) {
}

bool WriterManager::IsInternal() const {
	return IsReplaying() || CheckpointScope::IsActive();
}

void WriterManager::OnCheckpointLoaded() {
	checkpointed_index_bytes = EstimateIndexBytes(db);
}

void WriterManager::FinishRecovery() {
	if (!IsReplaying()) {
		return;
	}
	FinishReplay();
	checkpoints.AddReplayedIndexBytes(MaxValue(EstimateIndexBytes(db), checkpointed_index_bytes) -
	                                  checkpointed_index_bytes);
	RestoreOwnerships(db);
	// An index that cannot be bound prevents checkpoints, and also the placeholders of replay_catalog.hpp. So this
	// replay has found every function, and a commit behind it is as recoverable as the rest of the volume.
	auto accepted_risk = db.GetStorageManager().HasBufferedIndexReplays() ? ReplayRisk::POSSIBLE : ReplayRisk::NONE;
	checkpoints.group.has_unreliable_wal = RepairForeignKeys(db) || replayed_changes.risk > accepted_risk;
	// Until a checkpoint, a replay would read new entries in the old storage format.
	if (PrepareStorageUpgrade(db)) {
		auto connection = Connection::CreateInternal(db.GetDatabase());
		auto lock = TryGetCheckpointLock();
		auto error = checkpoints.group.RunCheckpoint(*connection.context, true, true);
		if (error.HasError()) {
			error.Throw();
		}
	}
}

Transaction &WriterManager::StartTransaction(ClientContext &context) {
	if (IsInternal()) {
		return ReplayManager::StartTransaction(context);
	}
	TransactionCancellation::ThrowIfCancelled(context);
	// Two ALTERs that each read the other's volume would wait for each other.
	auto may_pass_alter =
	    IsInsideTask() || HasAlterWait(context) || (host_function_token.use_count() > 1 && IsAutocommitQuery(context));
	auto permit = CallRust([&] { return gate->enter_transaction(context.GetConnectionId(), may_pass_alter); });
	auto &transaction = saved_snapshot.StartTransaction(context);
	// This flag's only effect is to turn off DuckDB's automatic checkpoint.
	transaction.SetIsCheckpointTransaction();
	running_transactions.AddTransaction(context, transaction);
	return transaction;
}

void WriterManager::RollbackTransaction(Transaction &transaction) {
	RunningTransactions::Ending ending(running_transactions, transaction.Cast<DuckTransaction>());
	RollbackChanges(transaction.Cast<DuckTransaction>());
}

void WriterManager::RollbackChanges(DuckTransaction &transaction) {
	// A commit writes a table's uncommitted name to the WAL, and only then detects its conflict with that RENAME.
	std::optional<rust::Box<Permit>> permit;
	if (!IsInternal() && transaction.catalog_version >= TRANSACTION_ID_START) {
		permit = gate->lock_commits_for_rollback();
	}
	ApplyRollback(*this, writer, transaction);
}

ErrorData WriterManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	auto is_internal = IsInternal();
	auto has_changes = duck_transaction.ChangesMade();
	auto transaction_id = duck_transaction.GetTransactionId();
	auto meta_transaction = FindMetaTransaction(duck_transaction);
	auto modified_database = meta_transaction ? meta_transaction->ModifiedDatabase() : nullptr;
	// This volume's checkpoint would delay that commit.
	auto has_modified_other_database = modified_database && modified_database.get() != &db;
	ErrorData error;
	{
		RunningTransactions::Ending ending(running_transactions, duck_transaction);
		error = is_internal || !has_changes ? ReplayManager::CommitTransaction(context, transaction)
		                                    : CommitChanges(context, duck_transaction);
		ending.is_committed = !error.HasError();
	}
	if (error.HasError()) {
		row_conflicts.EndCommit(transaction_id, 0);
	} else if (!is_internal && !has_modified_other_database &&
	           !TransactionCancellation::FindError(context).HasError()) {
		checkpoints.CheckpointIfDue(context, !has_changes);
	}
	return error;
}

ErrorData WriterManager::CommitChanges(ClientContext &context, DuckTransaction &transaction) {
	ChangeSummary changes {};
	try {
		CallRust([&] { writer.check_failure(); });
		// The transaction is ending, so no cancellation, and no interrupt of one, can follow this check.
		TransactionCancellation::ThrowIfCancelled(context);
		// DuckDB does not count a `nextval` among the arguments of an EXECUTE as a write.
		transaction.SetReadWrite();
		row_conflicts.BeginCommit(transaction);
		auto wal = checkpoints.GetWalState();
		changes = PrepareChanges(transaction, wal);
		if (auto result = TryCommitByCheckpoint(context, transaction, changes, wal)) {
			return *result;
		}
	} catch (std::exception &exception) {
		RollbackChanges(transaction);
		return ErrorData(exception);
	}
	return CommitToWal(context, transaction, changes);
}

ChangeSummary WriterManager::PrepareChanges(DuckTransaction &transaction, const WalState &wal) {
	ChangeSummary changes {};
	auto properties = transaction.GetUndoProperties();
	changes.has_catalog_changes = properties.has_catalog_changes;
	if (changes.has_catalog_changes) {
		MergeDependencies(transaction);
		changes.has_unlisted_changes = RequiresCheckpoint(transaction);
	}
	// No size can change the route then.
	if (changes.has_unlisted_changes || wal.is_unreliable) {
		return changes;
	}
	auto ambiguous_updates = properties.has_updates ? ListAmbiguousUpdates(transaction) : vector<AmbiguousUpdate>();
	changes.has_ambiguous_updates = !ambiguous_updates.empty();
	if (!changes.has_catalog_changes) {
		repeated_updates.RepeatUpdates(transaction, std::move(ambiguous_updates));
	}
	changes.wal_bytes = EstimateWalBytes(transaction);
	changes.index_bytes = EstimateBulkIndexBytes(transaction) + EstimateLoggedIndexBytes(transaction);
	return changes;
}

std::optional<ErrorData> WriterManager::TryCommitByCheckpoint(ClientContext &context, DuckTransaction &transaction,
                                                              const ChangeSummary &changes, const WalState &wal) {
	switch (choose_route(changes, wal)) {
	case Route::Wal:
		return std::nullopt;
	case Route::PreferredCheckpoint:
		return checkpoints.Commit(context, transaction, CheckpointReason::WalSize, changes.wal_bytes);
	case Route::CheckpointAtLimit:
		// The limit would cancel every build that outlasts its grace period.
		IndexBuilds::WaitForBuild(*gate);
		return checkpoints.CommitAtWalLimit(context, transaction, MaxValue(changes.wal_bytes, changes.index_bytes));
	default:
		return checkpoints.Commit(context, transaction, CheckpointReason::CatalogChange, 0);
	}
}

ErrorData WriterManager::CommitToWal(ClientContext &context, DuckTransaction &transaction,
                                     const ChangeSummary &changes) {
	std::optional<rust::Box<Permit>> permit, start_permit;
	try {
		permit = changes.has_catalog_changes ? CallRust([&] { return gate->lock_commits(); })
		                                     : index_builds.LockRowCommits(*gate, transaction);
		// Other commits can have filled the WAL during that wait.
		if (auto wal = checkpoints.GetWalState(); choose_route(changes, wal) == Route::CheckpointAtLimit) {
			permit.reset();
			if (auto result = TryCommitByCheckpoint(context, transaction, changes, wal)) {
				return *result;
			}
			throw InternalException("pailfs: the wait of a commit at the WAL's limit has no result");
		}
		ValidateCommit(transaction);
		saved_sequences.AddUnsavedValues(transaction);
		checkpoints.AddReplayedIndexBytes(EstimateBulkIndexBytes(transaction), EstimateLoggedIndexBytes(transaction));
		if (!changes.has_catalog_changes && gate->should_share_group()) {
			saved_snapshot.RetainSnapshot(context);
		} else {
			start_permit = CallRust([&] { return gate->block_starts(); });
			saved_snapshot.ReleaseAnySnapshot();
		}
	} catch (std::exception &exception) {
		auto is_refused = std::exchange(permit, std::nullopt).has_value();
		RollbackChanges(transaction);
		return is_refused ? ConfirmRefusal(ErrorData(exception)) : ErrorData(exception);
	}
	auto is_shared = !start_permit;
	std::optional deferral = gate->defer_syncs();
	if (auto error = ApplyCommit(*this, writer, context, transaction); error.HasError()) {
		return error;
	}
	deferral.reset();
	saved_sequences.RecordCommit();
	gate->record_changes(is_shared ? GroupKind::SharedCommits : GroupKind::SingleCommit);
	auto member = gate->join_group(context.GetConnectionId());
	start_permit.reset();
	permit.reset();
	auto error = WaitForOutcome(*member);
	if (is_shared && !error.HasError()) {
		saved_snapshot.ReleaseSavedSnapshot();
	}
	return error;
}

ErrorData WriterManager::ConfirmRefusal(ErrorData error) {
	try {
		CallRust([&] { gate->wait_for_unsaved_group(); });
		return error;
	} catch (std::exception &exception) {
		return ErrorData(exception);
	}
}

// DuckDB calls this under its transaction lock, once it has applied a commit and before any transaction can see it.
void WriterManager::OnCommitCheckpointDecision(const CheckpointDecision &, DuckTransaction &transaction) {
	checkpoints.group.RecordCommit(transaction);
	if (transaction.ChangesMade() && !IsReplaying()) {
		row_conflicts.EndCommit(transaction.GetTransactionId(), transaction.commit_id);
	}
}

void WriterManager::Checkpoint(ClientContext &context, bool force) {
	CallRust([&] { writer.check_failure(); });
	auto own_transaction = Transaction::TryGet(context, db);
	// DuckDB checks the connection's own transaction, and refuses if another has the lock.
	auto run_stock_checkpoint = [&] {
		auto vacuum_key = SharedVacuumLock();
		ReplayManager::Checkpoint(context, force);
	};
	if (own_transaction ? !checkpoints.RunInTransaction(own_transaction->Cast<DuckTransaction>(), run_stock_checkpoint)
	                    : !checkpoints.RunStatement(context, force)) {
		throw TransactionException("Cannot CHECKPOINT: there are other write transactions active, or older snapshots. "
		                           "Try using FORCE CHECKPOINT to wait until they are finished");
	}
}

} // namespace pailfs
