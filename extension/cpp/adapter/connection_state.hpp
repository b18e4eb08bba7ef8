// The extension's state in one connection.
#pragma once

#include "common.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <map>

namespace pailfs {

class ConnectionState : public ClientContextState {
public:
	static ConnectionState &Get(ClientContext &context);

	// These record which query a thread works for, so that a blocked read or commit can see its cancellation.
	void QueryBegin(ClientContext &context) override;
	void QueryEnd(ClientContext &context, optional_ptr<ErrorData> error) override;
	void OnTaskStart(ClientContext &context) override;

	// Waits until no other connection is attaching a volume, and excludes them until this thread's task ends.
	// Returns early if the query is cancelled.
	static void SerializeAttach(ClientContext &context);
	void OnTaskStop(ClientContext &context) override;

	// The version that this connection keeps across transactions, by the oid of the attachment. Guarded by `lock`.
	std::map<idx_t, std::shared_ptr<rust::Box<Hold>>> holds;
	mutex lock;
	// Whether the query is an ATTACH IF NOT EXISTS of a volume.
	atomic<bool> is_conditional_attach {false};
	// A later SIGINT cancels the query, on all threads that work for it, if the main thread has started it.
	atomic<uint64_t> initial_sigint_count {UINT64_MAX};
};

// Lets a blocked call of this thread see the cancellation of the query of `context`.
void SetRunningContext(ClientContext &context);

// Gives each new connection a ConnectionState, and the search path of the main database.
void RegisterConnectionCallback(DatabaseInstance &instance);

// Makes `name` the main database of `context` and of every later connection.
void SetMainDatabase(ClientContext &context, const Identifier &name);

} // namespace pailfs
