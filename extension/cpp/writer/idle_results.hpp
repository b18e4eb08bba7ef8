// A result that is not fetched to its end keeps its autocommit transaction open, which prevents a writer's checkpoints
// and pins a reader's replica. These functions end such a transaction, and give its connection a new, empty one.
// So nothing refers to the old snapshot, and a later bind on that connection gets a snapshot of its own.
//
// They skip explicit transactions, transactions with changes, and connections that are inside a call of DuckDB. A
// transaction ends on the calling thread, which must hold no lock that the end of a read-only transaction takes.
//
// Reproduction: journal/duckdb-faults/unfetched_result_blocks_checkpoint.py
#pragma once

#include "common.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"

#include <chrono>
#include <functional>

namespace pailfs {

// The open results of one instance whose transactions use a certain database. A task or a destructor of one query can
// call another connection, so the methods lock one connection at a time, and never wait for another thread's task
// without a timeout.
class IdleResults {
public:
	using Selector = std::function<bool(AttachedDatabase &)>;

	// `own_context` is the connection that the calling thread has locked, if any.
	IdleResults(DatabaseInstance &instance, optional_ptr<ClientContext> own_context, Selector is_selected);
	// Selects the transactions that have accessed `database`.
	IdleResults(AttachedDatabase &database, optional_ptr<ClientContext> own_context);

	// Ends the transactions of the results whose rows are all in DuckDB's streaming buffer. Those rows can still be
	// fetched. The other queries continue until their buffers are full, so that a later call can find them complete.
	void ReleaseCompleteResults();

	// Ignores the results of all other connections.
	void RetainBlockers(const rust::Vec<Blocker> &blockers);

	// Ignores the results whose connections are open, and returns whether any remain.
	bool RetainClosedConnections();

	// Returns the number of results that wait for a fetch, and have seen none for `timeout`. That time starts when an
	// IdleResults first selects the result.
	idx_t CountStalledResults(std::chrono::milliseconds timeout) const;

	// Lets the queries of those results continue for a limited time into larger buffers, so that they can complete.
	// Waits for those that have had no fetch, and fails them with `cause` unless they complete. Ignores all other
	// results from now on.
	void EnlargeStalledBuffers(std::chrono::milliseconds timeout, const string &cause);

	// Ends the transactions of those results. The next fetch of each fails with an error that has `cause`.
	void FailStalledResults(std::chrono::milliseconds timeout, const string &cause);

	// Fails the unfinished queries with `cause`. ReleaseCompleteResults ends each once its running tasks have stopped.
	void InterruptQueries(const string &cause);

	// Runs a part of a queued task of each result, if `should_run_tasks`. Returns whether there was one.
	bool TryRunTasks();

	// Whether the calling thread executes these queries too. It must then be outside any commit or checkpoint.
	bool should_run_tasks = false;

private:
	// Calls `visit` with each connection that still has such a result, while it holds that connection's lock.
	void VisitResults(const std::function<void(ClientContext &)> &visit) const;
	// Does the same, and from now on ignores the connections for which `should_retain` is false.
	void RetainResults(const std::function<bool(ClientContext &)> &should_retain);

	DatabaseInstance &instance;
	Selector is_selected;
	vector<shared_ptr<ClientContext>> contexts;
};

// Destroys the execution of the open result of `context`, whose lock the caller holds. Unless its rows are all
// buffered, its next fetch fails with `error`. Returns false while a thread runs its query.
bool TryStopOpenResult(ClientContext &context, const ErrorData &error);

// Ends the transaction of `context`, and begins an empty one. Requires its lock, and that no execution refers to it.
void ReplaceTransaction(ClientContext &context, bool should_commit);

// To be called before a checkpoint of `writer`. Releases the complete results. Fails the stalled ones among `blockers`
// that do not fit into a larger buffer, and only if a commit requires the checkpoint, or if the WAL is far above
// `checkpoint_threshold`.
void EndIdleResults(AttachedDatabase &writer, ClientContext &own_context, const rust::Vec<Blocker> &blockers,
                    bool is_checkpoint_required);

// To be called when `writer` is detached. A result that has outlived its connection would keep it the volume's writer.
void EndResultsOfClosedConnections(AttachedDatabase &writer, ClientContext &own_context);

} // namespace pailfs
