// The extension's state in one connection.
#pragma once

#include "common.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <map>

namespace pailfs {

class ConnectionState : public ClientContextState {
public:
	static ConnectionState &Get(ClientContext &context);

	// Throws if this connection holds a version of an attachment that `database` has replaced.
	void CheckHoldIsNotReplaced(AttachedDatabase &database);

	struct NamedHold {
		// Returns whether the held attachment `oid` is detached, and `database` has its name.
		bool IsReplacedBy(idx_t oid, AttachedDatabase &database) const;

		// The attachment's alias when the connection last used it.
		Identifier database_name;
		std::shared_ptr<rust::Box<Hold>> hold;
	};

	// The version that this connection keeps across transactions, by the oid of the attachment. Guarded by `lock`.
	std::map<idx_t, NamedHold> holds;
	mutex lock;
};

// Gives each new connection a ConnectionState, and the states of the extension's other modules.
void RegisterConnectionCallback(DatabaseInstance &instance);

} // namespace pailfs
