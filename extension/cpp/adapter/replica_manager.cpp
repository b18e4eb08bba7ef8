#include "adapter/replica_manager.hpp"

#include "tuning/delta_index.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/shared_buffers.hpp"

namespace pailfs {

void ReplicaManager::OnCheckpointLoaded() {
	ReplicaZones::LoadTables(db);
	SharedBuffers::RecordCheckpoint(db);
}

void ReplicaManager::PrepareReplayedTransaction() {
	change_recorder.PrepareTransaction();
	if (prefetch) {
		prefetch->PrefetchCommits();
	}
}

void ReplicaManager::BindIndexes(DataTableInfo &table) {
	if (uses_delta_indexes) {
		AttachDeltas(table, [&] { ReplayManager::BindIndexes(table); });
	} else {
		ReplayManager::BindIndexes(table);
	}
}

ErrorData ReplicaManager::CommitReplayedTransaction(ClientContext &context, DuckTransaction &transaction) {
	if (prefetch) {
		prefetch->RecordReplayedCommit();
	}
	std::optional<HiddenIndexes> hidden_indexes;
	try {
		ReplicaZones::RecordChanges(transaction);
		if (IsReplayContext(context)) {
			change_recorder.RecordCommit(transaction);
		}
		if (uses_delta_indexes) {
			hidden_indexes.emplace(transaction);
		}
	} catch (...) {
		// NOLINTNEXTLINE(bugprone-parent-virtual-call): the caller has already masked the invalidation.
		DuckTransactionManager::RollbackTransaction(transaction);
		throw;
	}
	return ReplayManager::CommitReplayedTransaction(context, transaction);
}

} // namespace pailfs
