#include "adapter/unused_volumes.hpp"

#include "adapter/connection_state.hpp"
#include "adapter/proxy_catalog.hpp"
#include "common/cancellation.hpp"
#include "common/host_calls.hpp"
#include "common/volume_files.hpp"
#include "common/volume_private_members.hpp"
#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/catalog/default/default_schemas.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "pailfs-extension/src/lookups/bridge.rs.h"
#include "replay/replay_manager.hpp"

#include <optional>
#include <sys/syscall.h>
#include <unistd.h>
#include <utility>

namespace pailfs {

struct SavedNames {
	identifier_set_t schemas;
	// See ListEntryNames.
	map<CatalogType, std::optional<identifier_set_t>> entries;
};

namespace {

// A volume with more schemas and entries of one type is searched in order, which costs less than their comparison.
constexpr idx_t MAX_COMPARED_ENTRY_COUNT = 32;

constexpr std::array BUILT_IN_TYPES {
    CatalogType::SCALAR_FUNCTION_ENTRY, CatalogType::AGGREGATE_FUNCTION_ENTRY, CatalogType::WINDOW_FUNCTION_ENTRY,
    CatalogType::MACRO_ENTRY,           CatalogType::TABLE_FUNCTION_ENTRY,     CatalogType::TABLE_MACRO_ENTRY,
    CatalogType::PRAGMA_FUNCTION_ENTRY, CatalogType::COPY_FUNCTION_ENTRY,      CatalogType::TYPE_ENTRY,
    CatalogType::COLLATION_ENTRY,       CatalogType::COORDINATE_SYSTEM_ENTRY};

// What one statement has found out about the volumes that it does not use.
struct LookupRules : ClientContextState {
	mutex lock;
	pair<transaction_t, transaction_t> transaction_and_query_ids;
	// By the volume's oid and the entry type.
	map<pair<idx_t, CatalogType>, CatalogLookupBehavior> rules;
	// By the reader's oid.
	map<idx_t, weak_ptr<AttachedDatabase>> replicas;
};

// Returns the result of `compute`, which one statement calls once for each `key` of the map `member`.
template <class MAP, class FUNCTION>
typename MAP::mapped_type ComputeOncePerStatement(ClientContext &context, MAP LookupRules::*member,
                                                  const typename MAP::key_type &key, FUNCTION compute) {
	auto query_id = context.transaction.GetActiveQuery();
	// The statements that one transaction only prepares have no distinct ids.
	if (query_id == MAXIMUM_QUERY_ID && !context.transaction.IsAutoCommit()) {
		return compute();
	}
	auto ids = std::make_pair(context.ActiveTransaction().global_transaction_id, query_id);
	auto state = context.registered_state->GetOrCreate<LookupRules>("pailfs_lookup_rules");
	unique_lock<mutex> guard(state->lock);
	if (std::exchange(state->transaction_and_query_ids, ids) != ids) {
		state->rules.clear();
		state->replicas.clear();
	}
	auto &results = *state.*member;
	if (auto cached = results.find(key); cached != results.end()) {
		return cached->second;
	}
	guard.unlock();
	auto result = compute();
	guard.lock();
	return results[key] = result;
}

// glibc records the owner of each mutex.
bool IsLockedByThisThread(mutex &lock) {
	return __atomic_load_n(&lock.native_handle()->__data.__owner, __ATOMIC_RELAXED) == syscall(SYS_gettid);
}

// Returns the connection whose statement this thread is planning or executing, if it has a transaction. DuckDB passes
// none to a lookup rule.
shared_ptr<ClientContext> FindStatementContext() {
	auto context = FindRunningContext();
	// Outside a task, that connection can have moved to another thread.
	auto is_in_use = context && (IsInsideTask() || IsLockedByThisThread(GetContextLock(*context)));
	return is_in_use && context->transaction.HasActiveTransaction() ? context : nullptr;
}

bool IsReader(AttachedDatabase &database) {
	return dynamic_cast<ProxyCatalog *>(&database.GetCatalog()) != nullptr;
}

bool IsVolume(AttachedDatabase &database) {
	return IsReader(database) || HasPailfsStorage(database);
}

bool SearchesSeveralDatabases(ClientContext &context) {
	auto entries = ClientData::Get(context).catalog_search_path->Get();
	return std::any_of(entries.begin(), entries.end(), [&](auto &entry) {
		auto &name = entry.GetCatalog();
		return !name.empty() && name != SYSTEM_CATALOG && name != TEMP_CATALOG &&
		       name != DatabaseManager::TryGetDefaultDatabase(context);
	});
}

// Returns the replica that a transaction would get, or the one that was opened last if `reader` cannot become current
// soon. Returns null if it then has none, as after dormancy.
weak_ptr<AttachedDatabase> FindCurrentReplica(ClientContext &context, ProxyCatalog &reader) {
	// A replay must not wait for a reader, which can be its own.
	if (auto last_replica = reader.pool->FindAnyReplica();
	    (!last_replica && !reader.pool->FindSavedNames()) || ReplayManager::GetReplayedDatabase()) {
		return last_replica;
	}
	EnableCancellation(context);
	auto pin = pin_for_lookup(*reader.reader, Settings::Get<MaxExecutionTimeSetting>(context));
	auto replica = reader.pool->GetPinnedReplica(pin->get_replica_id(), reader.GetAttached());
	return replica ? replica : reader.pool->FindAnyReplica();
}

// At most one member is set. With none, only a transaction can find the entries.
struct EntrySource {
	shared_ptr<AttachedDatabase> database;
	std::shared_ptr<const SavedNames> saved_names;
};

// Returns what has the entries of `database`, which for a reader is a replica, or the names of its last one.
EntrySource FindEntrySource(ClientContext &context, AttachedDatabase &database) {
	if (!IsReader(database)) {
		return {database.GetCatalog().IsDuckCatalog() ? database.shared_from_this() : nullptr, nullptr};
	}
	// The replica can be outdated, and another database would then answer for a name that it lacks.
	if (SearchesSeveralDatabases(context)) {
		return {};
	}
	auto &state = ConnectionState::Get(context);
	unique_lock<mutex> guard(state.lock);
	if (auto hold = state.holds.find(database.oid); hold != state.holds.end() && hold->second.hold) {
		return {};
	}
	guard.unlock();
	auto &reader = database.GetCatalog().Cast<ProxyCatalog>();
	auto find_replica = [&] { return FindCurrentReplica(context, reader); };
	auto replica = ComputeOncePerStatement(context, &LookupRules::replicas, database.oid, find_replica).lock();
	// The saved names can be of any age, so a statement waits for a reader whose store has just shown a later version.
	auto needs_saved_names = !replica && !is_catching_up(*reader.reader) && !reader.pool->FindAnyReplica();
	return {replica, needs_saved_names ? reader.pool->FindSavedNames() : nullptr};
}

CatalogSet &GetSchemaSet(AttachedDatabase &database) {
	return database.GetCatalog().Cast<DuckCatalog>().GetSchemaCatalogSet();
}

// Calls `visit` with each version of each entry, whichever transaction sees it, while `visit` returns true. Returns
// whether it has visited all.
bool VisitVersions(CatalogSet &set, const std::function<bool(CatalogEntry &)> &visit) {
	lock_guard<mutex> guard(set.GetCatalogLock());
	for (auto &chain : GetCatalogEntryMap(set).Entries()) {
		for (auto entry = chain.second.get(); entry; entry = entry->HasChild() ? &entry->Child() : nullptr) {
			if (!entry->deleted && !visit(*entry)) {
				return false;
			}
		}
	}
	return true;
}

// Returns false as soon as `entry_count` exceeds MAX_COMPARED_ENTRY_COUNT.
bool AddEntryNames(CatalogSet &schemas, CatalogType type, identifier_set_t &names, idx_t &entry_count) {
	auto add_name = [&](CatalogEntry &entry) {
		if (entry.internal) {
			return true;
		}
		names.insert(entry.name);
		return ++entry_count <= MAX_COMPARED_ENTRY_COUNT;
	};
	return VisitVersions(schemas, [&](CatalogEntry &entry) {
		if (entry.type != CatalogType::SCHEMA_ENTRY) {
			return true;
		}
		auto &schema = entry.Cast<DuckSchemaEntry>();
		entry_count++;
		return entry_count <= MAX_COMPARED_ENTRY_COUNT && VisitVersions(schema.GetCatalogSet(type), add_name) &&
		       AddEntryNames(schema.GetCatalogSet(CatalogType::SCHEMA_ENTRY), type, names, entry_count);
	});
}

// Returns the names that a lookup of `type` can find in the DuckCatalog of `database`. Returns none if it has too many.
std::optional<identifier_set_t> ListEntryNames(AttachedDatabase &database, CatalogType type) {
	identifier_set_t names;
	idx_t entry_count = 0;
	return AddEntryNames(GetSchemaSet(database), type, names, entry_count) ? std::optional(names) : std::nullopt;
}

// Like the above, for any `database`. Also returns none if only a transaction can find the names.
std::optional<identifier_set_t> ListEntryNames(ClientContext &context, AttachedDatabase &database, CatalogType type) {
	auto source = FindEntrySource(context, database);
	if (source.saved_names) {
		return source.saved_names->entries.at(type);
	}
	return source.database ? ListEntryNames(*source.database, type) : std::nullopt;
}

bool HasSystemEntry(ClientContext &context, const Identifier &schema_name, CatalogType type,
                    const identifier_set_t &names) {
	auto transaction = CatalogTransaction::GetSystemCatalogTransaction(context);
	auto schema = Catalog::GetSystemCatalog(context).GetSchema(transaction, schema_name, OnEntryNotFound::RETURN_NULL);
	return schema && std::any_of(names.begin(), names.end(), [&](auto &name) {
		       return schema->LookupEntry(transaction, EntryLookupInfo(type, QualifiedName(name))) != nullptr;
	       });
}

// Whether a catalog that follows `volume` in the search path can have an entry with one of `names`.
bool MayShadowEntry(ClientContext &context, AttachedDatabase &volume, CatalogType type, const identifier_set_t &names) {
	bool is_after_volume = false;
	for (auto &entry : ClientData::Get(context).catalog_search_path->Get()) {
		auto name = entry.GetCatalog().empty() ? DatabaseManager::TryGetDefaultDatabase(context) : entry.GetCatalog();
		is_after_volume |= name == volume.GetName();
		if (name == SYSTEM_CATALOG) {
			if (HasSystemEntry(context, entry.GetSchema(), type, names)) {
				return true;
			}
			continue;
		}
		auto is_later = is_after_volume && name != volume.GetName();
		auto database = is_later ? DatabaseManager::Get(context).GetDatabase(context, name) : nullptr;
		if (!database) {
			continue;
		}
		auto other_names = ListEntryNames(context, *database, type).value_or(names);
		if (std::any_of(names.begin(), names.end(), [&](auto &own_name) { return other_names.count(own_name) > 0; })) {
			return true;
		}
	}
	return false;
}

CatalogLookupBehavior ComputeLookupRule(ClientContext &context, AttachedDatabase &volume, CatalogType type) {
	auto names = ListEntryNames(context, volume, type);
	return names && (names->empty() || !MayShadowEntry(context, volume, type, *names))
	           ? CatalogLookupBehavior::LOWER_PRIORITY
			   : CatalogLookupBehavior::STANDARD;
}

bool HasSelectedOtherDatabase(ClientContext &context, AttachedDatabase &reader) {
	auto &opened = context.ActiveTransaction().OpenedTransactions();
	return DatabaseManager::TryGetDefaultDatabase(context) != reader.GetName() ||
	       std::any_of(opened.begin(), opened.end(), IsVolume);
}

// `USE name` first searches the default database for a schema `name`.
void QualifySelectedDatabases(ClientContext &context, SetStatement &statement) {
	auto is_list = statement.name == "search_path";
	if (statement.set_type != SetType::SET || statement.scope == SetScope::VARIABLE ||
	    (!is_list && statement.name != "schema")) {
		return;
	}
	auto &value = statement.Cast<SetVariableStatement>().value;
	auto constant = dynamic_cast<ConstantExpression *>(value.get());
	auto &manager = DatabaseManager::Get(context);
	auto volume = constant ? manager.GetDatabase(context, DatabaseManager::TryGetDefaultDatabase(context)) : nullptr;
	if (!volume || !IsVolume(*volume) || constant->GetLiteral().IsNull()) {
		return;
	}
	auto text = constant->GetLiteral().ToValue().ToString();
	auto entries =
	    is_list ? CatalogSearchEntry::ParseList(text) : vector<CatalogSearchEntry> {CatalogSearchEntry::Parse(text)};
	for (auto &entry : entries) {
		auto name = entry.GetSchema();
		auto is_in_path = !ClientData::Get(context).catalog_search_path->GetDefaultCatalog(name).empty();
		auto database = entry.GetCatalog().empty() && !is_in_path ? manager.GetDatabase(context, name) : nullptr;
		auto schema = database ? database->GetCatalog().GetDefaultSchema() : nullopt;
		if (schema && !MayHaveSchema(context, *volume, name)) {
			entry = CatalogSearchEntry(name, *schema);
			value = ConstantExpression::String(CatalogSearchEntry::ListToString(entries));
		}
	}
}

} // namespace

std::shared_ptr<const SavedNames> SaveNames(AttachedDatabase &replica) {
	auto names = std::make_shared<SavedNames>();
	VisitVersions(GetSchemaSet(replica), [&](CatalogEntry &schema) {
		names->schemas.insert(schema.name);
		return true;
	});
	for (auto type : BUILT_IN_TYPES) {
		names->entries[type] = ListEntryNames(replica, type);
	}
	return names;
}

void RegisterUnusedVolumes(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.pre_bind_function = [](PlannerExtensionInput &input, SQLStatement &statement) {
		if (statement.type == StatementType::SET_STATEMENT) {
			QualifySelectedDatabases(input.context, statement.Cast<SetStatement>());
		}
	};
	PlannerExtension::Register(instance.config, extension);
}

CatalogLookupBehavior ChooseLookupRule(AttachedDatabase &volume, CatalogType type) {
	auto statement_context = FindStatementContext();
	if (!statement_context || statement_context->db.get() != &volume.GetDatabase() ||
	    ReplayManager::GetReplayedDatabase() || std::count(BUILT_IN_TYPES.begin(), BUILT_IN_TYPES.end(), type) == 0) {
		return CatalogLookupBehavior::STANDARD;
	}
	auto &context = *statement_context;
	auto is_used = context.ActiveTransaction().TryGetTransaction(volume) ||
	               (IsReader(volume) && !HasSelectedOtherDatabase(context, volume));
	return is_used ? CatalogLookupBehavior::STANDARD
	               : ComputeOncePerStatement(context, &LookupRules::rules, {volume.oid, type},
	                                         [&] { return ComputeLookupRule(context, volume, type); });
}

bool MayHaveSchema(ClientContext &context, AttachedDatabase &volume, const Identifier &name) {
	// A statement that names the volume uses it.
	if (name == volume.GetName() || DefaultSchemaGenerator::IsDefaultSchema(name) ||
	    context.ActiveTransaction().TryGetTransaction(volume)) {
		return true;
	}
	auto source = FindEntrySource(context, volume);
	if (source.saved_names) {
		return source.saved_names->schemas.count(name) > 0;
	}
	return !source.database || GetSchemaSet(*source.database).GetHeadEntry(name);
}

bool IsScanForHint() {
	return IsInsideFunction("_ZN6duckdb7Catalog27CreateMissingEntryException");
}

} // namespace pailfs
