// A transaction manager under which DuckDB's own WAL replay is safe. Replicas and writers both use it.
//
// - Every index is bound before a row change reaches it. With an unbound index, a replay appends to a checkpointed
//   row group, where a later UPDATE of a NULL string is lost, and it buffers deletes that it then applies twice.
// - The replay of `.wal.checkpoint` nests in that of `.wal`, whose unused transaction stays open and would hold
//   back the cleanup of every replayed commit. It is ended first.
//
// Reproduction: journal/duckdb-faults/recovery_fails_after_concurrent_delete.py
// Reproduction: journal/duckdb-faults/replay_loses_update_of_null.py
#pragma once

#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "workarounds/catalog_changes.hpp"

namespace pailfs {

vector<reference<DuckTableEntry>> ListCommittedTables(AttachedDatabase &database);

class ReplayManager : public DuckTransactionManager {
public:
	using DuckTransactionManager::DuckTransactionManager;

	Transaction &StartTransaction(ClientContext &context) override;
	ErrorData CommitTransaction(ClientContext &context, Transaction &transaction) override;

	// Starts to treat the transactions of this thread as those of a replay.
	void BeginReplay();
	// Binds the indexes that the last replayed commit has created.
	void FinishReplay();
	// Returns the database that this thread is replaying, if any.
	static optional_ptr<AttachedDatabase> GetReplayedDatabase();
	// Ends the replay of this thread, however it went.
	static void ClearReplay();

	// Stops `transaction`, which will read nothing more, from holding back the cleanup of later commits.
	void ReleaseSnapshot(Transaction &transaction);

	// The riskiest schema change that has been replayed.
	CatalogChanges replayed_changes;

protected:
	bool IsReplaying() const;

private:
	void BindIndexes();

	bool has_unbound_indexes = true;
	bool is_binding = false;
	optional_idx vacuum_threshold;
	weak_ptr<ClientContext> replay_context;
};

} // namespace pailfs
