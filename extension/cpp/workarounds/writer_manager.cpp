#include "workarounds/writer_manager.hpp"

#include "duckdb/main/connection.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"
#include "workarounds/finished_queries.hpp"
#include "workarounds/storage_upgrade.hpp"

namespace pailfs {
namespace {

thread_local bool is_checkpointing = false;

struct CheckpointScope {
	CheckpointScope() {
		is_checkpointing = true;
	}
	~CheckpointScope() {
		is_checkpointing = false;
	}
};

// Reports the end of a transaction to the checkpoint gate. The ticket 0 belongs to no transaction.
struct TicketGuard {
	~TicketGuard() {
		if (ticket != 0) {
			writer.leave_transaction(ticket);
		}
	}
	const Writer &writer;
	uint64_t ticket;
};

} // namespace

WriterManager::WriterManager(AttachedDatabase &database, const Writer &writer)
    : ReplayManager(database), writer(writer) {
}

bool WriterManager::IsInternal() const {
	return IsReplaying() || is_checkpointing;
}

void WriterManager::FinishRecovery() {
	if (!IsReplaying()) {
		return;
	}
	FinishReplay();
	// Until a checkpoint, a replay would read new entries in the old storage format, or would compute its own values
	// for a schema change that a writer on a mount has left.
	if (PrepareStorageUpgrade(db) || replayed_changes.risk != ReplayRisk::NONE) {
		auto connection = Connection::CreateInternal(db.GetDatabase());
		auto lock = TryGetCheckpointLock();
		auto error = RunCheckpoint(*connection.context, true);
		if (error.HasError()) {
			error.Throw();
		}
	}
}

Transaction &WriterManager::StartTransaction(ClientContext &context) {
	if (IsInternal()) {
		return ReplayManager::StartTransaction(context);
	}
	EnlargeStreamingBuffer(context);
	TicketGuard ticket {writer, CallRust([&] { return writer.enter_transaction(); })};
	auto &transaction = ReplayManager::StartTransaction(context).Cast<DuckTransaction>();
	// This flag's only effect is to turn off DuckDB's automatic checkpoint.
	transaction.SetIsCheckpointTransaction();
	lock_guard<mutex> guard(tickets_lock);
	tickets[&transaction] = std::exchange(ticket.ticket, 0);
	return transaction;
}

uint64_t WriterManager::TakeTicket(Transaction &transaction) {
	lock_guard<mutex> guard(tickets_lock);
	auto entry = tickets.extract(&transaction.Cast<DuckTransaction>());
	return entry ? entry.mapped() : 0;
}

void WriterManager::RollbackTransaction(Transaction &transaction) {
	TicketGuard ticket {writer, TakeTicket(transaction)};
	ReplayManager::RollbackTransaction(transaction);
}

ErrorData WriterManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	if (IsInternal()) {
		return ReplayManager::CommitTransaction(context, transaction);
	}
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	auto has_changes = duck_transaction.ChangesMade();
	ErrorData error;
	{
		TicketGuard ticket {writer, TakeTicket(transaction)};
		error = has_changes ? CommitChanges(context, duck_transaction)
		                    : ReplayManager::CommitTransaction(context, transaction);
	}
	if (has_changes && !error.HasError()) {
		CheckpointIfDue(context);
	}
	return error;
}

ErrorData WriterManager::CommitChanges(ClientContext &context, DuckTransaction &transaction) {
	UndoBufferProperties properties;
	CatalogChanges changes;
	try {
		CallRust([&] { writer.check_failure(); });
		properties = transaction.GetUndoProperties();
		changes = properties.has_catalog_changes ? InspectCatalogChanges(transaction) : CatalogChanges();
	} catch (std::exception &exception) {
		return RefuseCommit(transaction, exception);
	}
	auto is_required = changes.risk != ReplayRisk::NONE;
	// A large commit would be uploaded twice through the WAL, and every reader would replay it.
	if (is_required || properties.estimated_size > DBConfig::Get(db).options.checkpoint_wal_size) {
		auto pause = writer.start_pause(is_required);
		auto lock = WaitForCheckpointLock(context, *pause, transaction, properties.has_updates || changes.has_drops);
		if (lock) {
			// The pause lasts until the commit is saved, so that no transaction reads it earlier.
			return CommitByCheckpoint(context, transaction);
		}
	}
	if (is_required) {
		return RefuseCommit(
		    transaction,
		    TransactionException(
		        "pailfs: a WAL replay could not reproduce %s, so it must commit by a checkpoint, which another "
		        "transaction on this writer prevents; end the other transactions and unfinished results, and repeat it",
		        changes.description));
	}
	return CommitByWal(context, transaction, properties.has_catalog_changes);
}

ErrorData WriterManager::RefuseCommit(DuckTransaction &transaction, const std::exception &exception) {
	ReplayManager::RollbackTransaction(transaction);
	return ErrorData(exception);
}

ErrorData WriterManager::CommitByWal(ClientContext &context, DuckTransaction &transaction, bool has_catalog_changes) {
	std::shared_lock<std::shared_mutex> shared_guard(commit_lock, std::defer_lock);
	unique_lock<std::shared_mutex> exclusive_guard(commit_lock, std::defer_lock);
	has_catalog_changes ? exclusive_guard.lock() : shared_guard.lock();
	try {
		CheckCatalogConflicts(transaction, has_catalog_changes);
	} catch (std::exception &exception) {
		return RefuseCommit(transaction, exception);
	}
	return ReplayManager::CommitTransaction(context, transaction);
}

ErrorData WriterManager::CommitByCheckpoint(ClientContext &context, DuckTransaction &transaction) {
	// Every other commit waits until this one is saved, so none can see the changed mode or build on this commit.
	unique_lock<std::shared_mutex> commit_guard(commit_lock);
	auto wal_bytes = db.GetStorageManager().GetWALSize();
	GetRecoveryMode(db) = RecoveryMode::NO_WAL_WRITES;
	ErrorData error;
	try {
		error = ReplayManager::CommitTransaction(context, transaction);
	} catch (std::exception &exception) {
		error = ErrorData(exception);
		writer.fail(error.RawMessage());
	}
	GetRecoveryMode(db) = RecoveryMode::DEFAULT;
	// DuckDB has added the commit's estimated size, even if it failed, and would later truncate the WAL to the sum.
	db.GetStorageManager().SetWALSize(wal_bytes);
	return error.HasError() ? error : RunCheckpoint(context, true);
}

void WriterManager::CheckpointIfDue(ClientContext &context) {
	auto &storage = db.GetStorageManager();
	if (!storage.AutomaticCheckpoint(0) || GetActiveCheckpoint().IsValid()) {
		return;
	}
	auto lock = TryGetCheckpointLock();
	if (!lock) {
		lock = WaitForCheckpointLock(context, *writer.start_pause(false), nullptr, false);
	}
	// The commit is saved, so it succeeds. After a failure here, the writer's next transaction reports it.
	if (lock && storage.AutomaticCheckpoint(0)) {
		RunCheckpoint(context, false);
	}
}

ErrorData WriterManager::RunCheckpoint(ClientContext &context, bool is_required) {
	auto &storage = db.GetStorageManager();
	auto &block_manager = storage.GetBlockManager().Cast<SingleFileBlockManager>();
	auto iteration = block_manager.GetCheckpointIteration();
	CheckpointOptions options;
	options.action = CheckpointAction::ALWAYS_CHECKPOINT;
	if (GetLastCommit() >= LowestVisibilityBound()) {
		options.type = CheckpointType::CONCURRENT_CHECKPOINT;
	}
	try {
		CheckpointScope scope;
		storage.CreateCheckpoint(context, options);
		// DuckDB returns silently if the instance is invalidated, or an index cannot be bound.
		if (block_manager.GetCheckpointIteration() == iteration && is_required) {
			throw IOException("DuckDB skipped the checkpoint that the commit needs");
		}
	} catch (std::exception &exception) {
		ErrorData error(exception);
		writer.fail("a checkpoint failed, so the writer must be opened again: " + error.RawMessage());
		return error;
	}
	writer.record_checkpoint();
	return {};
}

void WriterManager::Checkpoint(ClientContext &context, bool force) {
	CallRust([&] { writer.check_failure(); });
	// DuckDB refuses at once if another transaction has the lock. Those that are about to end are waited for.
	if (!Transaction::TryGet(context, db) && !TryGetCheckpointLock()) {
		WaitForCheckpointLock(context, *writer.start_pause(false), nullptr, false);
	}
	CheckpointScope scope;
	ReplayManager::Checkpoint(context, force);
}

// With `must_be_alone`, also waits until `transaction` is the only one that can read: a checkpoint destroys the old
// values of updated rows and the blocks of dropped tables.
unique_ptr<StorageLockKey> WriterManager::WaitForCheckpointLock(ClientContext &context, const Pause &pause,
                                                                optional_ptr<DuckTransaction> transaction,
                                                                bool must_be_alone) {
	do {
		ReleaseFinishedQueries(context);
		if (must_be_alone && !pause.is_alone()) {
			continue;
		}
		auto lock = transaction ? transaction->TryGetCheckpointLock() : TryGetCheckpointLock();
		if (lock) {
			return lock;
		}
	} while (pause.wait_for_progress());
	return nullptr;
}

void WriterManager::ReleaseFinishedQueries(ClientContext &own_context) {
	bool has_released = false;
	ScanFinishedQueries(db.GetDatabase(), own_context, [&](ClientContext &context) {
		auto transaction = Transaction::TryGet(context, db);
		if (transaction && transaction->IsReadOnly()) {
			TicketGuard ticket {writer, TakeTicket(*transaction)};
			ReleaseSnapshot(*transaction);
			has_released |= ticket.ticket != 0;
		}
	});
	if (has_released) {
		// The end of any transaction cleans up those that no one can see any more.
		CheckpointScope scope;
		auto connection = Connection::CreateInternal(db.GetDatabase());
		connection.context->transaction.BeginTransaction();
		connection.context->transaction.SetReadOnly();
		MetaTransaction::Get(*connection.context).GetTransaction(db);
	}
}

} // namespace pailfs
