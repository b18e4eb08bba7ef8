// A replica's transaction manager. It adds zone maps and delta indexes to the replay.
#pragma once

#include "replay/replay_manager.hpp"
#include "tuning/replay_prefetch.hpp"
#include "tuning/replayed_changes.hpp"

namespace pailfs {

class ReplicaManager : public ReplayManager {
public:
	using ReplayManager::ReplayManager;

	// Set for a reader's replica. A writer's trial must fail if the writer's recovery would. See delta_index.hpp.
	bool uses_delta_indexes = false;
	// Set during the replay of a read-only replica.
	std::unique_ptr<ReplayPrefetch> prefetch;
	ReplayedChanges change_recorder {db};

protected:
	void OnCheckpointLoaded() override;
	void PrepareReplayedTransaction() override;
	void BindIndexes(DataTableInfo &table) override;
	ErrorData CommitReplayedTransaction(ClientContext &context, DuckTransaction &transaction) override;
};

} // namespace pailfs
