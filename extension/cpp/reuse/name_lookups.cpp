#include "reuse/name_lookups.hpp"

#include "common/thread_values.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/function/replacement_scan.hpp"
#include "duckdb/main/client_config.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/tableref.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/function_qualifiers.hpp"
#include "reuse/request_private_members.hpp"

namespace pailfs {
namespace {

bool IsReader(AttachedDatabase &database) {
	auto &catalog = database.GetCatalog();
	return !catalog.IsDuckCatalog() && catalog.GetCatalogType() == "pailfs";
}

vector<CatalogSearchEntry> ListSearchPath(ClientContext &context) {
	auto entries = ClientData::Get(context).catalog_search_path->Get();
	for (auto &entry : entries) {
		if (IsInvalidCatalog(entry.GetCatalog())) {
			entry.SetCatalog(DatabaseManager::TryGetDefaultDatabase(context));
		}
	}
	return entries;
}

void AddName(vector<string> &names, const Identifier &name) {
	if (std::find(names.begin(), names.end(), name.GetIdentifierName()) == names.end()) {
		names.push_back(name.GetIdentifierName());
	}
}

// The observer of the binder that has last looked up `getvariable` on this thread.
std::weak_ptr<NameLookups> &GetVariableObserver() {
	return GetThreadValue<std::weak_ptr<NameLookups>, NameLookups>();
}

atomic<bind_scalar_function_t> stock_variable_binder;

unique_ptr<FunctionData> BindVariable(BindScalarFunctionInput &input) {
	auto bind_data = stock_variable_binder.load()(input);
	if (auto lookups = GetVariableObserver().lock()) {
		AddName(lookups->variables, Identifier(input.GetConstant(0).ToString()));
	}
	return bind_data;
}

struct ReplacementObserver : ReplacementScanData {
	std::weak_ptr<NameLookups> lookups;
};

// A client can replace an unknown table name by any query, such as that of a Python variable.
unique_ptr<TableRef> RecordReplacementScan(ClientContext &, ReplacementScanInput &,
                                           optional_ptr<ReplacementScanData> data) {
	if (auto lookups = data->Cast<ReplacementObserver>().lookups.lock()) {
		lookups->has_replacement_scan = true;
	}
	return nullptr;
}

// DuckDB calls a connection's replacement scans before the instance's, and clients append theirs.
void ObserveReplacementScans(ClientContext &context, const std::shared_ptr<NameLookups> &lookups) {
	auto &scans = ClientConfig::GetConfig(context).replacement_scans;
	if (scans.empty() || scans.front()->function != RecordReplacementScan) {
		scans.insert(scans.begin(),
		             make_shared_ptr<ReplacementScan>(RecordReplacementScan, make_uniq<ReplacementObserver>()));
	}
	scans.front()->data->Cast<ReplacementObserver>().lookups = lookups;
}

// In a view, a generated column or a macro's subquery, `$name` reads a variable without a lookup. A JSON path starts
// with `$.` or `$[`.
bool MayContainParameter(CatalogEntry &entry) {
	string sql;
	if (entry.type == CatalogType::VIEW_ENTRY) {
		sql = entry.Cast<ViewCatalogEntry>().GetQuery().ToString();
	} else if (entry.type == CatalogType::MACRO_ENTRY || entry.type == CatalogType::TABLE_MACRO_ENTRY ||
	           (entry.type == CatalogType::TABLE_ENTRY && entry.Cast<TableCatalogEntry>().HasGeneratedColumns())) {
		sql = entry.ToSQL();
	}
	for (auto position = sql.find('$'); position != string::npos; position = sql.find('$', position + 1)) {
		if (!strchr(".['", sql[position + 1])) {
			return true;
		}
	}
	return false;
}

// After an ALTER DATABASE, a transaction keeps the old name, which means another database or none to other connections.
bool HasRenamedDatabase(ClientContext &context) {
	auto &databases = GetDatabasesByName(MetaTransaction::Get(context));
	return std::any_of(databases.begin(), databases.end(),
	                   [](auto &entry) { return entry.first != entry.second.get().GetName(); });
}

} // namespace

bool TryWriteNameScope(KeyWriter &key, ClientContext &context) {
	for (auto &entry : ListSearchPath(context)) {
		auto &name = entry.GetCatalog();
		key.WriteText(entry.ToString());
		if (name == SYSTEM_CATALOG) {
			continue;
		}
		auto &manager = DatabaseManager::Get(context);
		auto database = name == TEMP_CATALOG ? ClientData::Get(context).temporary_objects : manager.GetDatabase(name);
		if (!database) {
			return false;
		}
		if (IsReader(*database)) {
			key.WriteText("reader");
			continue;
		}
		auto &catalog = database->GetCatalog();
		// A transaction keeps using a database that another connection has replaced.
		if (!catalog.IsDuckCatalog() || HasPailfsStorage(*database) ||
		    manager.GetDatabase(context, name).get() != database.get()) {
			return false;
		}
		// Reading the version would fix the snapshot of an explicit transaction earlier than DuckDB does.
		if (!context.transaction.IsAutoCommit() && !database->IsTemporary() &&
		    !MetaTransaction::Get(context).TryGetTransaction(*database)) {
			return false;
		}
		auto version = catalog.GetCatalogVersion(context).GetIndex();
		if (version == 0 && (database->IsTemporary() || catalog.InMemory())) {
			key.WriteText("empty");
			continue;
		}
		key.WriteText("versioned");
		key.WriteNumber(database->oid);
		key.WriteNumber(version);
	}
	return true;
}

void WriteVariables(KeyWriter &key, ClientContext &context, const vector<string> &names) {
	key.WriteNumber(names.size());
	for (auto &name : names) {
		Value value;
		key.WriteText(name);
		key.WriteNumber(ClientConfig::GetConfig(context).GetUserVariable(name, value));
		key.WriteObject(value);
	}
}

void ObserveVariableReads(DatabaseInstance &instance) {
	ExtensionLoader(instance, "pailfs")
	    .GetFunction("getvariable")
	    .functions.ApplyToFunctions([](ScalarFunction &function) {
		    stock_variable_binder = function.GetBindCallback();
		    function.SetBindCallback(BindVariable);
	    });
}

bool ResolvedNames::AreUnchanged(ClientContext &context) const {
	auto is_overloaded = [&](const string &name) {
		auto entry = FindSystemEntry(context, CatalogType::SCALAR_FUNCTION_ENTRY, Identifier(name));
		return entry && !IsBuiltInEntry(*entry);
	};
	// Once a database has its name, `schema.table` is ambiguous, and `column.function()` can call a macro.
	auto is_attached = [&](const string &name) {
		return DatabaseManager::Get(context).GetDatabase(context, Identifier(name)) != nullptr;
	};
	return std::none_of(functions.begin(), functions.end(), is_overloaded) &&
	       std::none_of(qualifiers.begin(), qualifiers.end(), is_attached);
}

struct NameLookups::Callback {
	void operator()(CatalogEntry &entry) const {
		lookups->AddEntry(context, entry);
	}

	ClientContext &context;
	std::shared_ptr<NameLookups> lookups;
};

std::shared_ptr<NameLookups> NameLookups::Observe(Binder &binder) {
	auto previous = binder.EntryRetriever().GetCallback();
	if (auto callback = previous.target<Callback>()) {
		return callback->lookups;
	}
	auto lookups = std::make_shared<NameLookups>();
	if (previous) {
		// Another extension needs the callback.
		lookups->are_entries_reusable = false;
	} else {
		binder.SetCatalogLookupCallback(Callback {binder.context, lookups});
		ObserveReplacementScans(binder.context, lookups);
	}
	return lookups;
}

template <class SOURCE>
void NameLookups::AddFunctionQualifiers(ClientContext &context, SOURCE &source) {
	identifier_set_t qualifiers;
	try {
		CollectFunctionQualifiers(source, qualifiers);
	} catch (NotImplementedException &) {
		are_entries_reusable = false;
	}
	for (auto &name : qualifiers) {
		// If a database has the name, the transaction keeps it for the binder, and IsReusable checks it.
		if (name != DEFAULT_SCHEMA && !DatabaseManager::Get(context).GetDatabase(context, name)) {
			AddName(names.qualifiers, name);
		}
	}
}

void NameLookups::AddStatement(ClientContext &context, SelectStatement &query) {
	are_entries_reusable &= !HasRenamedDatabase(context);
	AddFunctionQualifiers(context, *query.node);
}

void NameLookups::AddEntry(ClientContext &context, CatalogEntry &entry) {
	if (entry.type == CatalogType::SCHEMA_ENTRY || (entry.type == CatalogType::TYPE_ENTRY && IsBuiltInEntry(entry))) {
		return;
	}
	auto &database = entry.ParentCatalog().GetAttached();
	if (database.IsSystem()) {
		AddName(names.functions, entry.name);
		auto is_variable = entry.name == "getvariable" && IsBuiltInEntry(entry);
		if (is_variable) {
			GetVariableObserver() = weak_from_this();
		}
		// The binder looks up the functions in a macro's body too.
		are_entries_reusable &= entry.type == CatalogType::MACRO_ENTRY ? IsBuiltInEntry(entry)
		                                                               : is_variable || IsDeterministicFunction(entry);
		return;
	}
	AddFunctionQualifiers(context, entry);
	// Without values, such a parameter fails to bind.
	auto has_values = has_parameters || !ClientConfig::GetConfig(context).user_variables.empty();
	are_entries_reusable &= !has_values || !MayContainParameter(entry);
	auto qualified_name = entry.ParentSchema().GetQualifiedName(entry.name);
	auto &path = qualified_name.Path();
	for (idx_t index = 0; index + 1 < path.size(); index++) {
		if (path[index] != database.GetName() && path[index] != DEFAULT_SCHEMA) {
			AddName(names.qualifiers, path[index]);
		}
	}
	if (IsReplica(database)) {
		are_entries_reusable &= !replica || replica.get() == &database;
		replica = database;
	} else {
		are_entries_reusable &= entry.type == CatalogType::VIEW_ENTRY || entry.type == CatalogType::MACRO_ENTRY ||
		                        entry.type == CatalogType::TABLE_MACRO_ENTRY || entry.type == CatalogType::TYPE_ENTRY;
	}
}

bool NameLookups::IsReusable(ClientContext &context) const {
	if (!are_entries_reusable || has_replacement_scan || !replica || HasRenamedDatabase(context)) {
		return false;
	}
	// A lookup opens a transaction in its database, even if it finds nothing or bypasses the callback. It can skip only
	// a volume of the search path, which a later version can give the name.
	auto search_path = ListSearchPath(context);
	auto is_in_key = [&](AttachedDatabase &database) {
		if (IsReader(database) || IsReplica(database)) {
			return database.oid == replica->oid;
		}
		return std::any_of(search_path.begin(), search_path.end(),
		                   [&](auto &entry) { return entry.GetCatalog() == database.GetName(); });
	};
	auto &databases = MetaTransaction::Get(context).OpenedTransactions();
	auto is_other_reader = [&](auto &entry) {
		auto database = DatabaseManager::Get(context).GetDatabase(entry.GetCatalog());
		return database && IsReader(*database) && database->oid != replica->oid;
	};
	return std::all_of(databases.begin(), databases.end(), is_in_key) &&
	       std::none_of(search_path.begin(), search_path.end(), is_other_reader);
}

} // namespace pailfs
