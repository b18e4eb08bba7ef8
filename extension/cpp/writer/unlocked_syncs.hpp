// Lets a writer's transactions end while another one's commit waits for the store.
//
// DuckDB syncs its WAL under the transaction lock, which every rollback and the end of every query need. No interrupt
// or timeout ends a wait for that lock. Here the committing thread releases it for the duration of the sync.
//
// Invariant: no transaction keeps a snapshot that it has taken during such a sync, which would show the unsaved commit.
//
// Reproduction: journal/duckdb-faults/sync_blocks_rollback.py
#pragma once

#include "replay/replay_manager.hpp"

namespace pailfs {

class UnlockedSyncs {
public:
	// Releases the transaction lock, which the calling thread must hold, for its lifetime.
	class Scope {
	public:
		explicit Scope(UnlockedSyncs &syncs);
		Scope(const Scope &) = delete;
		~Scope();

	private:
		UnlockedSyncs &syncs;
	};

	explicit UnlockedSyncs(ReplayManager &manager) : manager(manager) {
	}

	// Returns null if the start has overlapped a Scope.
	optional_ptr<Transaction> TryStartTransaction(ClientContext &context);

private:
	ReplayManager &manager;
	// Counts the starts and the ends of scopes, so it is odd during one. It changes under the transaction lock.
	atomic<idx_t> event_count {0};
};

} // namespace pailfs
