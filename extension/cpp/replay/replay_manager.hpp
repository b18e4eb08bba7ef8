// A transaction manager under which DuckDB's own WAL replay is safe. Replicas and writers both use it.
//
// - Every index is bound before a row change reaches it. An unbound index buffers deletes, which a replay then applies
//   twice.
// - No append enters a checkpointed row group. See append_mode.hpp.
// - The replay of `.wal.checkpoint` nests in that of `.wal`, whose unused transaction stays open and would hold
//   back the cleanup of every replayed commit. It is ended first.
//
// Reproduction: journal/duckdb-faults/recovery_fails_after_concurrent_delete.py
#pragma once

#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "duckdb/transaction/undo_buffer_allocator.hpp"
#include "replay/catalog_changes.hpp"
#include "replay/index_session.hpp"
#include "replay/retained_columns.hpp"
#include "replay/stored_keys.hpp"
#include "replay/unreplayable_alters.hpp"

namespace pailfs {

class ReplayManager : public DuckTransactionManager {
public:
	using DuckTransactionManager::DuckTransactionManager;

	Transaction &StartTransaction(ClientContext &context) override;
	ErrorData CommitTransaction(ClientContext &context, Transaction &transaction) override;
	void RollbackTransaction(Transaction &transaction) override;

	// Starts to treat the transactions of this thread as those of a replay.
	void BeginReplay();
	// Binds the indexes that the last replayed commit has created.
	void FinishReplay();
	// Returns the database that this thread is replaying, if any.
	static optional_ptr<AttachedDatabase> GetReplayedDatabase();
	// Whether this thread is replaying the WAL's entries in `context`.
	bool IsReplayContext(const ClientContext &context) const;
	// Ends the replay of this thread, after a success or a failure.
	static void ClearReplay();

	// See IndexSession::RebindNewIndex. Throws its error.
	void RebindNewIndex(ClientContext &context, LogicalCreateIndex &index);
	// See FindShadowedIndex. Throws its error.
	void CheckIndexNames(DuckTransaction &committer);

	RetainedColumns retained_columns;
	StoredKeys stored_keys;
	// The riskiest schema change that has been replayed.
	CatalogChanges replayed_changes;
	// Whether CatalogOids::AssignOids must run: true after the load, and after each replayed schema change.
	bool has_new_catalog_entries = true;
	// The undo buffers of a writer's failed rollbacks. Guarded by DuckDB's transaction lock.
	vector<unique_ptr<UndoBufferEntry>> failed_undo_entries;

protected:
	bool IsReplaying() const;
	// Runs once, after the checkpoint's tables are loaded and before the first replayed commit.
	virtual void OnCheckpointLoaded() {
	}
	// Runs before each transaction of a replay starts.
	virtual void PrepareReplayedTransaction() {
	}
	// Binds the indexes of `table`, which is new or has been changed by the last replayed commit.
	virtual void BindIndexes(DataTableInfo &table);
	// Ends `transaction`, whatever the result.
	virtual ErrorData CommitReplayedTransaction(ClientContext &context, DuckTransaction &transaction);

private:
	// Prepares the checkpoint's tables at the first call, and then those that the last replayed commit has changed.
	void PrepareTables();
	// Throws the error of `operation`, which uses `index_session`.
	void RunInIndexSession(const std::function<ErrorData()> &operation);
	void RecordChangedTables(DuckTransaction &transaction);

	bool has_loaded_tables = false;
	vector<shared_ptr<DataTableInfo>> changed_tables;
	IndexSession index_session {db};
	weak_ptr<ClientContext> replay_context;
};

} // namespace pailfs
