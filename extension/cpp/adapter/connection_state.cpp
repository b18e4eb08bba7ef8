#include "adapter/connection_state.hpp"

#include "adapter/cancellation.hpp"
#include "adapter/instance_state.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/extension_callback.hpp"
#include "workarounds/replay_isolation.hpp"
#include "workarounds/replay_manager.hpp"

#include <thread>

namespace pailfs {
namespace {

// The tasks that this thread is running, nested, and their number when it took `attach_token`.
thread_local idx_t task_depth = 0;
thread_local idx_t attach_depth = 0;
thread_local std::shared_ptr<ClientContext *> attach_token;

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
	RegisterCancellationState(context);
	RegisterInvalidationObserver(context);
}

class ConnectionCallback : public ExtensionCallback {
public:
	void OnConnectionOpened(ClientContext &context) override {
		RegisterStates(context);
		auto &state = InstanceState::Get(*context.db);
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

void ConnectionState::QueryBegin(ClientContext &context) {
	auto &query = context.GetCurrentQuery();
	is_conditional_attach =
	    query.find("pailfs") != string::npos && StringUtil::Contains(StringUtil::Lower(query), "attach if not exists");
}

void ConnectionState::OnTaskStart(ClientContext &context) {
	task_depth++;
	// DuckDB evaluates IF NOT EXISTS before it calls the extension, so a pool's concurrent attaches must wait here.
	if (is_conditional_attach) {
		SerializeAttach(context);
	}
}

void ConnectionState::SerializeAttach(ClientContext &context) {
	auto &state = InstanceState::Get(*context.db);
	unique_lock<mutex> guard(state.lock);
	// Outside a task, DuckDB attaches only the main database, before there is another connection.
	if (task_depth == 0 || attach_token) {
		return;
	}
	// The tasks of one connection share the token, since one can wait for another.
	while ((attach_token = state.attach_token.lock()) && *attach_token != &context) {
		attach_token.reset();
		if (context.IsInterrupted()) {
			return;
		}
		guard.unlock();
		std::this_thread::sleep_for(std::chrono::milliseconds(10));
		guard.lock();
	}
	if (!attach_token) {
		state.attach_token = attach_token = std::make_shared<ClientContext *>(&context);
	}
	attach_depth = task_depth;
}

void ConnectionState::OnTaskStop(ClientContext &) {
	if (task_depth == attach_depth) {
		attach_token.reset();
	}
	// The task that loaded the extension had no start.
	task_depth -= task_depth > 0;
}

void RegisterConnectionCallback(DatabaseInstance &instance) {
	ExtensionCallback::Register(instance.config, make_shared_ptr<ConnectionCallback>());
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		RegisterStates(*context);
	}
}

void SetMainDatabase(ClientContext &context, const Identifier &name) {
	auto &state = InstanceState::Get(*context.db);
	SetSearchPath(context, name);
	lock_guard<mutex> guard(state.lock);
	state.main_database = name;
}

} // namespace pailfs
