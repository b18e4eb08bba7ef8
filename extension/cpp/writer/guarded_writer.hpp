// Makes a writer's commits, rollbacks and checkpoints safe against I/O errors and interrupts.
//
// DuckDB reads index blocks inside these operations. After a read error it keeps a half-changed index, or invalidates
// the whole instance.
//
// Invariants:
// - The first I/O error inside one of them fails the writer, before DuckDB can release a lock. So nothing that it has
//   half applied is ever saved, and the instance's other databases stay usable.
// - A cancellation either precedes a commit, which then rolls back, or takes effect only if a call stays blocked. The
//   error then says whether the transaction may have been saved.
// - A transaction leaves the writers that it has only read before it ends on another. So none of them can cancel it
//   meanwhile, and none waits for the other's store.
//
// Reproduction: journal/duckdb-faults/interrupt_hides_saved_commit.py
#pragma once

#include "writer/writer_manager.hpp"

namespace pailfs {

class GuardedWriterManager : public WriterManager {
public:
	using WriterManager::WriterManager;

	ErrorData CommitTransaction(ClientContext &context, Transaction &transaction) override;
	void RollbackTransaction(Transaction &transaction) override;
	void Checkpoint(ClientContext &context, bool force) override;

private:
	ErrorData CommitGuarded(ClientContext &context, Transaction &transaction, bool has_changes);
	void RollbackGuarded(Transaction &transaction);
	// Ends the read-only transactions that the connection of `transaction` has on other writers.
	void EndReadsOfOtherWriters(Transaction &transaction);
	// Commits its remaining transactions on other writers, so that no failure can follow the commit of its rows.
	void CommitSequencesOfOtherWriters(ClientContext &context, DuckTransaction &transaction);
};

// Returns the error of `operation`, which is a rollback or a checkpoint.
ErrorData RunGuarded(DatabaseInstance &instance, const Writer &writer, const std::function<void()> &operation);

bool HasFailed(const Writer &writer);

// The file system calls this after an I/O error of the calling thread.
void RecordFileError(const string &message);

} // namespace pailfs
