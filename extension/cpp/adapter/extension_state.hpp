// All of the extension's state in one DuckDB instance.
#pragma once

#include "common/instance_state.hpp"
#include "tuning/stored_indexes.hpp"

namespace pailfs {

struct ExtensionState : InstanceState {
	static ExtensionState &Get(DatabaseInstance &instance) {
		return static_cast<ExtensionState &>(InstanceState::Get(instance));
	}

	StoredIndexes stored_indexes;
	// The attachment with `main_database=true`, which starts the search path of each new connection. Guarded by `lock`.
	Identifier main_database;
};

} // namespace pailfs
