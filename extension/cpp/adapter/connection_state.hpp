// The extension's state in one connection.
#pragma once

#include "common.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <map>

namespace pailfs {

class ConnectionState : public ClientContextState {
public:
	static ConnectionState &Get(ClientContext &context);

	// The version that this connection keeps across transactions, by the oid of the attachment. Guarded by `lock`.
	std::map<idx_t, std::shared_ptr<rust::Box<Hold>>> holds;
	mutex lock;
};

// Gives each new connection a ConnectionState, and the states of the extension's other modules.
void RegisterConnectionCallback(DatabaseInstance &instance);

} // namespace pailfs
