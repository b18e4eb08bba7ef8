#include "adapter/connection_state.hpp"

#include "adapter/extension_state.hpp"
#include "adapter/query_reads.hpp"
#include "common/cancellation.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/extension_callback.hpp"
#include "workarounds/attach_lock.hpp"
#include "workarounds/replay_isolation.hpp"
#include "workarounds/replay_manager.hpp"

namespace pailfs {
namespace {

void SetSearchPath(ClientContext &context, const Identifier &main_database) {
	auto &manager = DatabaseManager::Get(context);
	vector<CatalogSearchEntry> entries {CatalogSearchEntry(main_database, Identifier(DEFAULT_SCHEMA))};
	if (manager.GetDatabase(Identifier("memory"))) {
		entries.emplace_back(Identifier("memory"), Identifier(DEFAULT_SCHEMA));
	}
	ClientData::Get(context).catalog_search_path->Set(std::move(entries), CatalogSetPathType::SET_DIRECTLY);
}

void RegisterStates(ClientContext &context) {
	ConnectionState::Get(context);
	RegisterAttachLock(context);
	RegisterCancellationState(context);
	RegisterQueryReads(context);
	RegisterInvalidationObserver(context);
}

class ConnectionCallback : public ExtensionCallback {
public:
	void OnConnectionOpened(ClientContext &context) override {
		RegisterStates(context);
		auto &state = ExtensionState::Get(*context.db);
		unique_lock<mutex> guard(state.lock);
		auto main_database = state.main_database;
		guard.unlock();
		// A replay names its database in every lookup, and must not depend on any other.
		if (!main_database.empty() && !ReplayManager::GetReplayedDatabase() &&
		    DatabaseManager::Get(context).GetDatabase(main_database)) {
			SetSearchPath(context, main_database);
			// After `RESET search_path`, a writer would otherwise create tables in memory.
			ClientData::Get(context).default_database = main_database;
		}
	}
};

} // namespace

ConnectionState &ConnectionState::Get(ClientContext &context) {
	return *context.registered_state->GetOrCreate<ConnectionState>("pailfs");
}

void RegisterConnectionCallback(DatabaseInstance &instance) {
	ExtensionCallback::Register(instance.config, make_shared_ptr<ConnectionCallback>());
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		RegisterStates(*context);
	}
}

void SetMainDatabase(ClientContext &context, const Identifier &name) {
	auto &state = ExtensionState::Get(*context.db);
	SetSearchPath(context, name);
	lock_guard<mutex> guard(state.lock);
	state.main_database = name;
}

} // namespace pailfs
