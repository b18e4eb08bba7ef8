// All of the extension's state in one DuckDB instance.
#pragma once

#include "adapter/parallel_close.hpp"
#include "common/instance_state.hpp"
#include "pailfs-extension/src/equality/bridge.rs.h"
#include "tuning/stored_indexes.hpp"

namespace pailfs {

struct ExtensionState : InstanceState {
	static ExtensionState &Get(DatabaseInstance &instance) {
		return static_cast<ExtensionState &>(InstanceState::Get(instance));
	}

	StoredIndexes stored_indexes;
	const std::shared_ptr<WriterList> writers = std::make_shared<WriterList>();
	rust::Box<BuildCredit> build_credit = create_build_credit();
	// The attachment with `main_database=true`, which is every connection's default. Guarded by `lock`.
	Identifier main_database;
	idx_t main_database_oid = DConstants::INVALID_INDEX;
	atomic<idx_t> main_database_change_count {0};
	// See attach_permissions.hpp.
	atomic<bool> is_main_database_allowed {false};
};

} // namespace pailfs
