#include "replay/replay_manager.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"
#include "replay/append_mode.hpp"
#include "replay/replay_isolation.hpp"
#include "replay/shadowed_names.hpp"
#include "tuning/replayed_deletes.hpp"

namespace pailfs {
namespace {

thread_local AttachedDatabase *replayed_database = nullptr;

// Returns the error of `operation`, with a type for which DuckDB does not invalidate `instance`.
template <class OPERATION>
ErrorData RunIsolated(DatabaseInstance &instance, OPERATION operation) {
	InvalidationMask mask(instance);
	ErrorData error;
	try {
		error = operation();
	} catch (std::exception &exception) {
		error = ErrorData(exception);
	}
	if (!error.HasError()) {
		return error;
	}
	mask.WithdrawInvalidation();
	return ErrorData(ExceptionType::TRANSACTION, error.Message());
}

} // namespace

optional_ptr<AttachedDatabase> ReplayManager::GetReplayedDatabase() {
	return replayed_database;
}

void ReplayManager::ClearReplay() {
	replayed_database = nullptr;
}

bool ReplayManager::IsReplaying() const {
	return replayed_database == &db;
}

bool ReplayManager::IsReplayContext(const ClientContext &context) const {
	return IsReplaying() && !index_session.HasContext(context);
}

void ReplayManager::BeginReplay() {
	replayed_database = &db;
}

void ReplayManager::FinishReplay() {
	PrepareTables();
	if (!db.IsReadOnly()) {
		stored_keys.RebuildIndexes(db, index_session.ambiguous_oids);
	}
	ClearReplay();
}

void ReplayManager::PrepareTables() {
	if (!std::exchange(has_loaded_tables, true)) {
		OnCheckpointLoaded();
		for (auto &table : ListCommittedTables(db)) {
			PreventAppendsToCheckpointedRowGroups(table);
			stored_keys.RecordLoadedTable(table.get().GetStorage());
			changed_tables.push_back(table.get().GetStorage().GetDataTableInfo());
		}
	}
	for (auto &table : std::exchange(changed_tables, {})) {
		stored_keys.InspectIndexes(*table, [&] { BindIndexes(*table); }, index_session.ambiguous_oids);
	}
}

void ReplayManager::BindIndexes(DataTableInfo &table) {
	index_session.BindStoredIndexes(table);
}

void ReplayManager::RunInIndexSession(const std::function<ErrorData()> &operation) {
	// As in a replay, the session's transaction must not wait for a checkpoint, which may be waiting for the caller.
	BeginReplay();
	ErrorData error;
	try {
		error = operation();
	} catch (std::exception &exception) {
		error = ErrorData(exception);
	}
	ClearReplay();
	if (error.HasError()) {
		error.Throw();
	}
}

void ReplayManager::RebindNewIndex(ClientContext &context, LogicalCreateIndex &index) {
	RunInIndexSession([&] { return index_session.RebindNewIndex(DuckTransaction::Get(context, db), index); });
}

void ReplayManager::CheckIndexNames(DuckTransaction &committer) {
	RunInIndexSession([&] { return FindShadowedIndex(index_session, committer); });
}

Transaction &ReplayManager::StartTransaction(ClientContext &context) {
	if (IsReplayContext(context)) {
		// A replay binds the names of types and macros again, and would search only the host's default database.
		CatalogSearchEntry entry(db.GetName(), Identifier(DEFAULT_SCHEMA));
		ClientData::Get(context).catalog_search_path->Set({entry}, CatalogSetPathType::SET_DIRECTLY);
		auto outer_context = std::exchange(replay_context, context.shared_from_this()).lock();
		if (outer_context && outer_context.get() != &context && outer_context->transaction.HasActiveTransaction()) {
			outer_context->transaction.Rollback(nullptr);
		}
		PrepareTables();
		PrepareReplayedTransaction();
	}
	return DuckTransactionManager::StartTransaction(context);
}

void ReplayManager::RecordChangedTables(DuckTransaction &transaction) {
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		auto &entry = old_entry.Parent();
		if (entry.type == CatalogType::TABLE_ENTRY) {
			changed_tables.push_back(entry.Cast<DuckTableEntry>().GetStorage().GetDataTableInfo());
		} else if (entry.type == CatalogType::INDEX_ENTRY) {
			changed_tables.push_back(entry.Cast<DuckIndexEntry>().info->info);
		}
	});
}

ErrorData ReplayManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	auto has_catalog_changes = duck_transaction.GetUndoProperties().has_catalog_changes;
	if (has_catalog_changes) {
		// The commit appends the transaction's own rows to these tables.
		for (auto &table : ListChangedTables(duck_transaction)) {
			PreventAppendsToCheckpointedRowGroups(table);
		}
	}
	if (IsReplaying() && has_catalog_changes) {
		has_new_catalog_entries = true;
		RecordChangedTables(duck_transaction);
		auto changes = InspectCatalogChanges(duck_transaction);
		// The fenced writer can have committed since the trial. DuckDB checkpoints no database whose load has failed.
		if (auto error = FindValueError(changes, true); error.HasError() && !db.IsReadOnly()) {
			RollbackTransaction(transaction);
			return error;
		}
		if (changes.risk > replayed_changes.risk) {
			replayed_changes = std::move(changes);
		}
	}
	if (!IsReplaying()) {
		return DuckTransactionManager::CommitTransaction(context, transaction);
	}
	ReplayedDeletes deletes(duck_transaction);
	auto error = RunIsolated(db.GetDatabase(), [&] { return CommitReplayedTransaction(context, duck_transaction); });
	if (!error.HasError()) {
		deletes.CompressDeletes(LowestVisibilityBound());
	}
	return error;
}

ErrorData ReplayManager::CommitReplayedTransaction(ClientContext &context, DuckTransaction &transaction) {
	return DuckTransactionManager::CommitTransaction(context, transaction);
}

void ReplayManager::RollbackTransaction(Transaction &transaction) {
	// A replica rolls changes back only after a failed replay, on any thread, and is then discarded.
	if (db.IsReadOnly() && transaction.Cast<DuckTransaction>().ChangesMade()) {
		RunIsolated(db.GetDatabase(), [&] {
			DuckTransactionManager::RollbackTransaction(transaction);
			return ErrorData();
		});
	} else {
		DuckTransactionManager::RollbackTransaction(transaction);
	}
}

} // namespace pailfs
