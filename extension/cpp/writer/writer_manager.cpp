#include "writer/writer_manager.hpp"

#include "common/cancellation.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "patches/foreign_key_ends.hpp"
#include "replay/storage_upgrade.hpp"
#include "tuning/replayed_indexes.hpp"
#include "tuning/wal_bytes.hpp"
#include "writer/alter_functions.hpp"
#include "writer/cancelled_transactions.hpp"
#include "writer/commit_outcome.hpp"
#include "writer/commit_validation.hpp"
#include "writer/stored_dependencies.hpp"

namespace pailfs {

WriterManager::WriterManager(AttachedDatabase &database, const Writer &writer)
    : ReplayManager(database), writer(writer), running_transactions(writer),
      checkpoints(*this, writer, running_transactions) {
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
	auto may_pass_alter = IsInsideTask() || (host_function_token.use_count() > 1 && IsAutocommitQuery(context));
	std::optional<rust::Box<Permit>> permit;
	optional_ptr<Transaction> started_transaction;
	while (!started_transaction) {
		permit.reset();
		permit = CallRust([&] { return writer.enter_transaction(may_pass_alter); });
		started_transaction = unlocked_syncs.TryStartTransaction(context);
	}
	auto &transaction = started_transaction->Cast<DuckTransaction>();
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
		permit = writer.lock_commits_for_rollback();
	}
	ApplyRollback(*this, writer, transaction);
}

ErrorData WriterManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	auto is_internal = IsInternal();
	auto has_changes = duck_transaction.ChangesMade();
	auto transaction_id = duck_transaction.GetTransactionId();
	ErrorData error;
	{
		RunningTransactions::Ending ending(running_transactions, duck_transaction);
		error = is_internal || !has_changes ? ReplayManager::CommitTransaction(context, transaction)
		                                    : CommitChanges(context, duck_transaction);
	}
	if (error.HasError()) {
		row_conflicts.EndCommit(transaction_id, 0);
	} else if (!is_internal && !TransactionCancellation::FindError(context).HasError()) {
		checkpoints.CheckpointIfDue(context, !has_changes);
	}
	return error;
}

ErrorData WriterManager::CommitChanges(ClientContext &context, DuckTransaction &transaction) {
	std::optional<rust::Box<Permit>> permit;
	try {
		CallRust([&] { writer.check_failure(); });
		// The transaction is ending, so no cancellation, and no interrupt of one, can follow this check.
		TransactionCancellation::ThrowIfCancelled(context);
		// DuckDB does not count a `nextval` among the arguments of an EXECUTE as a write.
		transaction.SetReadWrite();
		row_conflicts.BeginCommit(transaction);
		auto properties = transaction.GetUndoProperties();
		if (properties.has_catalog_changes) {
			MergeDependencies(transaction);
		}
		if (auto result = TryCommitByCheckpoint(context, transaction, properties)) {
			return *result;
		}
		permit = CallRust([&] { return writer.lock_commits(); });
		ValidateCommit(transaction);
		saved_sequences.AddUnsavedValues(transaction);
		checkpoints.AddReplayedIndexBytes(EstimateBulkIndexBytes(transaction), EstimateLoggedIndexBytes(transaction));
	} catch (std::exception &exception) {
		permit.reset();
		RollbackChanges(transaction);
		return ErrorData(exception);
	}
	auto error = SaveCommit(
	    writer, CommitPoint::WAL_APPEND, [&] { return ApplyCommit(*this, writer, context, transaction); },
	    unlocked_syncs);
	if (!error.HasError()) {
		saved_sequences.RecordCommit();
	}
	return error;
}

std::optional<ErrorData> WriterManager::TryCommitByCheckpoint(ClientContext &context, DuckTransaction &transaction,
                                                              const UndoBufferProperties &properties) {
	if (checkpoints.group.has_unreliable_wal || (properties.has_catalog_changes && RequiresCheckpoint(transaction))) {
		return checkpoints.Commit(context, transaction, CheckpointReason::CatalogChange, 0);
	}
	auto ambiguous_updates = ListAmbiguousUpdates(transaction);
	if (properties.has_catalog_changes && !ambiguous_updates.empty()) {
		return checkpoints.Commit(context, transaction, CheckpointReason::CatalogChange, 0);
	}
	repeated_updates.RepeatUpdates(transaction, std::move(ambiguous_updates));
	// A large commit would be uploaded twice through the WAL, and every reader would replay it.
	auto wal_bytes = EstimateWalBytes(transaction);
	// `wal_bytes` already includes the entries of unique indexes.
	auto replayed_bytes =
	    MaxValue(wal_bytes, EstimateBulkIndexBytes(transaction) + EstimateLoggedIndexBytes(transaction));
	if (checkpoints.ExceedsWalLimit(replayed_bytes)) {
		return checkpoints.CommitAtWalLimit(context, transaction, replayed_bytes);
	}
	if (wal_bytes > GetCheckpointThreshold(db)) {
		return checkpoints.Commit(context, transaction, CheckpointReason::WalSize, wal_bytes);
	}
	return std::nullopt;
}

// DuckDB calls this under its transaction lock, once a commit is saved and before any transaction can see it.
void WriterManager::OnCommitCheckpointDecision(const CheckpointDecision &, DuckTransaction &transaction) {
	checkpoints.group.RecordCommit(transaction);
	if (transaction.ChangesMade() && !IsReplaying()) {
		row_conflicts.EndCommit(transaction.GetTransactionId(), transaction.commit_id);
	}
}

void WriterManager::Checkpoint(ClientContext &context, bool force) {
	CallRust([&] { writer.check_failure(); });
	auto own_transaction = Transaction::TryGet(context, db);
	if (!own_transaction && checkpoints.RunStatement(context, force)) {
		return;
	}
	auto is_blocked = [&] {
		auto own_id = own_transaction->Cast<DuckTransaction>().GetTransactionId();
		return !running_transactions.FindBlockers({own_id}, 0).empty();
	};
	auto permit = own_transaction ? checkpoints.LockCommitsUnlessBlocked(is_blocked) : std::nullopt;
	if (!permit) {
		throw TransactionException("Cannot CHECKPOINT: there are other write transactions active, or older snapshots. "
		                           "Try using FORCE CHECKPOINT to wait until they are finished");
	}
	// DuckDB checks the connection's own transaction, and refuses if another has the lock.
	auto vacuum_key = SharedVacuumLock();
	CheckpointScope scope;
	ReplayManager::Checkpoint(context, force);
	retained_columns.ReleaseColumns();
}

} // namespace pailfs
