#include "adapter/default_database.hpp"

#include "adapter/extension_state.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/database_manager.hpp"
#include "replay/replay_manager.hpp"

namespace pailfs {
namespace {

// Returns the database of the last SetMainDatabase, or null if it is not attached.
shared_ptr<AttachedDatabase> FindMainDatabase(DatabaseInstance &instance) {
	auto databases = DatabaseManager::Get(instance).GetDatabases();
	auto &state = ExtensionState::Get(instance);
	lock_guard<mutex> guard(state.lock);
	shared_ptr<AttachedDatabase> result;
	for (auto &database : databases) {
		// ALTER DATABASE changes the name, and a new ATTACH of that name changes the oid.
		if (database->oid == state.main_database_oid || (!result && database->GetName() == state.main_database)) {
			result = database;
		}
	}
	if (result) {
		state.main_database_oid = result->oid;
	}
	return result;
}

void SetSearchPath(ClientContext &context, const Identifier &main_database) {
	auto &manager = DatabaseManager::Get(context);
	vector<CatalogSearchEntry> entries {CatalogSearchEntry(main_database, Identifier(DEFAULT_SCHEMA))};
	if (manager.GetDatabase(Identifier("memory"))) {
		entries.emplace_back(Identifier("memory"), Identifier(DEFAULT_SCHEMA));
	}
	ClientData::Get(context).catalog_search_path->Set(std::move(entries), CatalogSetPathType::SET_DIRECTLY);
}

// Only the holder of a connection's lock may change its default, so each connection does that itself.
class DefaultDatabaseState : public ClientContextState {
public:
	static DefaultDatabaseState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<DefaultDatabaseState>("pailfs_default_database");
	}
	// A relation or an appender looks names up without a statement.
	void TransactionBegin(MetaTransaction &, ClientContext &context) override {
		StatementBegin(context);
	}
	void StatementBegin(ClientContext &context) override {
		idx_t change_count = ExtensionState::Get(*context.db).main_database_change_count;
		// A replay names its database in every lookup, and must not depend on any other.
		if (change_count == applied_change_count || ReplayManager::GetReplayedDatabase()) {
			return;
		}
		auto database = FindMainDatabase(*context.db);
		if (!database) {
			return;
		}
		auto &data = ClientData::Get(context);
		auto format_path = [&] { return CatalogSearchEntry::ListToString(data.catalog_search_path->GetSetPaths()); };
		if (std::exchange(has_attached, false) || format_path().empty() || format_path() == applied_path) {
			SetSearchPath(context, database->GetName());
			applied_path = format_path();
		}
		// After `RESET search_path`, a writer would otherwise create tables in memory.
		data.default_database = database->GetName();
		applied_change_count = change_count;
	}

	bool has_attached = false;

private:
	idx_t applied_change_count = 0;
	string applied_path;
};

} // namespace

void RegisterDefaultDatabase(ClientContext &context) {
	DefaultDatabaseState::Get(context);
}

void SetMainDatabase(ClientContext &context, const Identifier &name) {
	DefaultDatabaseState::Get(context).has_attached = true;
	auto &state = ExtensionState::Get(*context.db);
	lock_guard<mutex> guard(state.lock);
	state.main_database = name;
	state.main_database_oid = DConstants::INVALID_INDEX;
	state.main_database_change_count++;
}

} // namespace pailfs
