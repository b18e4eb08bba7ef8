#include "replay/index_session.hpp"

#include "duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/execution/index/unbound_index.hpp"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression_binder/index_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

thread_local bool is_inside_writer_trial = false;

shared_ptr<ClientContext> CreateContext(DatabaseInstance &instance) {
	// The instance owns the database, so an owning pointer would keep both alive.
	auto context =
	    make_shared_ptr<ClientContext>(shared_ptr<DatabaseInstance>(shared_ptr<DatabaseInstance>(), &instance));
	for (idx_t index = 0; index < DBConfig::GetOptionCount(); index++) {
		auto option = DBConfig::GetOptionByIndex(index);
		Value value;
		if (option->setting_idx.IsValid() && option->scope != SettingScopeTarget::GLOBAL_ONLY &&
		    DBConfig::TryGetDefaultValue(option, value)) {
			Settings::Set(*context, option->setting_idx.GetIndex(), SetScope::SESSION, std::move(value));
		}
	}
	// A search for similar names would start a transaction in every attached database.
	Settings::Set<CatalogErrorMaxSchemasSetting>(*context, SetScope::SESSION, Value::UBIGINT(0));
	return context;
}

unique_ptr<CreateInfo> CopyDefinition(IndexEntry &unbound_entry) {
	auto index = unbound_entry.GetReadHandle<UnboundIndex>();
	return index->GetCreateInfo().Copy();
}

bool BelongsToOtherDatabase(CatalogEntry &entry, Catalog &catalog) {
	return !entry.internal && &entry.ParentCatalog() != &catalog && !entry.ParentCatalog().IsSystemCatalog();
}

TableCatalogEntry &GetTableEntry(ClientContext &context, DataTableInfo &table) {
	auto &catalog = table.GetDB().GetCatalog();
	return catalog.GetEntry<TableCatalogEntry>(
	    context, QualifiedName::FromCatalogSchema(catalog.GetName(), table.GetSchemaPath(), table.GetTableName()));
}

using MacroEntries = vector<reference<ScalarMacroCatalogEntry>>;

bool AcceptsArguments(const MacroEntries &entries, const Identifier &name, idx_t argument_count) {
	return std::any_of(entries.begin(), entries.end(), [&](ScalarMacroCatalogEntry &entry) {
		return entry.name == name && std::any_of(entry.macros.begin(), entry.macros.end(), [&](auto &macro) {
			       return argument_count <= macro->parameters.size() &&
				          argument_count + macro->default_parameters.size() >= macro->parameters.size();
		       });
	});
}

// Returns the text of a call `alias.macro(...)` in `index` or in its `macros` that is also valid under another alias,
// where a column or a parameter of that name is its first argument. Returns an empty string if there is none.
string FindAmbiguousCall(const CreateIndexInfo &index, TableCatalogEntry &table, const MacroEntries &macros) {
	auto &alias = table.ParentCatalog().GetName();
	string text;
	std::function<void(const ParsedExpression &)> visit = [&](const ParsedExpression &expression) {
		if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
			auto &call = expression.Cast<FunctionExpression>();
			if (auto &path = call.GetQualifiedName().Path();
			    path.size() == 2 && path[0] == alias &&
			    AcceptsArguments(macros, call.FunctionName(), call.GetArguments().size() + 1)) {
				text = call.ToString();
			}
		}
		ParsedExpressionIterator::EnumerateChildren(expression, visit);
	};
	for (auto &key : index.parsed_expressions) {
		if (table.ColumnExists(alias)) {
			visit(*key);
		}
	}
	for (ScalarMacroCatalogEntry &entry : macros) {
		for (auto &macro : entry.macros) {
			if (std::any_of(macro->parameters.begin(), macro->parameters.end(), [&](auto &parameter) {
				    return parameter->template Cast<ColumnRefExpression>().GetColumnName() == alias;
			    })) {
				visit(*macro->Cast<ScalarMacroFunction>().expression);
			}
		}
	}
	return text;
}

// DuckDB takes the qualifier of `column.function()` for an attached database first. A replica can then skip the index,
// but a writer's next statement would bind it wrongly, so that error ends its ATTACH.
void CheckOtherDatabasesAreUnused(ClientContext &context, DataTableInfo &table, const CreateIndexInfo &index) {
	auto &keys = index.parsed_expressions;
	if (std::all_of(keys.begin(), keys.end(),
	                [](auto &key) { return key->GetExpressionClass() == ExpressionClass::COLUMN_REF; })) {
		return;
	}
	Identifier other_name;
	MacroEntries macros;
	vector<ColumnIndex> columns;
	BindIndexKeys(context, keys, GetTableEntry(context, table), columns, [&](CatalogEntry &entry) {
		if (auto &catalog = entry.ParentCatalog();
		    IsMacroOrType(entry.type) && BelongsToOtherDatabase(entry, table.GetDB().GetCatalog())) {
			other_name = catalog.GetName();
		} else if (entry.type == CatalogType::MACRO_ENTRY) {
			macros.push_back(entry.Cast<ScalarMacroCatalogEntry>());
		}
	});
	auto error_type =
	    table.GetDB().IsReadOnly() && !is_inside_writer_trial ? ExceptionType::BINDER : ExceptionType::INVALID_INPUT;
	if (auto call = FindAmbiguousCall(index, GetTableEntry(context, table), macros); !call.empty()) {
		throw Exception(error_type,
		                StringUtil::Format("pailfs: %s in index %s would mean a macro of database %s, and not a method "
		                                   "call; attach the volume under another alias, and create the index again "
		                                   "without that qualifier",
		                                   call, index.GetIndexName(), table.GetDB().GetName()));
	}
	if (!other_name.empty()) {
		throw Exception(error_type,
		                StringUtil::Format("pailfs: a name in index %s would mean an object of database %s; give that "
		                                   "database another alias, or attach it later",
		                                   index.GetIndexName(), other_name));
	}
}

using SchemaPaths = vector<vector<Identifier>>;

// Bounds the number of tried orders.
constexpr idx_t MAX_ORDERED_SCHEMA_COUNT = 6;

// Orders the schemas of an index's macros and types. That order decides what an unqualified name means, so it must not
// depend on the process, as that of a set of dependencies does.
class SchemaOrder {
public:
	SchemaOrder(ClientContext &context, DataTableInfo &table, const CreateIndexInfo &index)
	    : context(context), table(table), index(index) {
	}

	// Returns the first order whose binding differs least from the dependencies, which are the macros and types that
	// the creator's binding has used. Begins with the default schema.
	SchemaPaths ListSchemas(bool can_reorder) {
		auto schemas = ListDependencySchemas(index);
		auto is_earlier = [](auto &left, auto &right) {
			const vector<Identifier> default_path {Identifier(DEFAULT_SCHEMA)};
			return std::pair(left != default_path, left) < std::pair(right != default_path, right);
		};
		std::sort(schemas.begin(), schemas.end(), is_earlier);
		if (!can_reorder || schemas.size() < 2 || schemas.size() > MAX_ORDERED_SCHEMA_COUNT) {
			return schemas;
		}
		auto best_order = schemas;
		auto least_difference = CompareBinding(schemas);
		while (least_difference != Difference() && std::next_permutation(schemas.begin(), schemas.end(), is_earlier)) {
			if (auto difference = CompareBinding(schemas); difference < least_difference) {
				least_difference = difference;
				best_order = schemas;
			}
		}
		return best_order;
	}

	// Returns whether two orders use exactly the dependencies, and give different keys. Changes the search path.
	bool IsAmbiguous() {
		auto schemas = ListDependencySchemas(index);
		if (schemas.size() > MAX_ORDERED_SCHEMA_COUNT) {
			return false;
		}
		std::sort(schemas.begin(), schemas.end());
		vector<unique_ptr<Expression>> first_keys;
		do {
			if (CompareBinding(schemas) != Difference()) {
				continue;
			}
			vector<ColumnIndex> columns;
			auto keys =
			    BindIndexKeys(context, index.parsed_expressions, GetTableEntry(context, table), columns, nullptr);
			if (first_keys.empty()) {
				first_keys = std::move(keys);
			} else if (!Expression::ListEquals(first_keys, keys)) {
				return true;
			}
		} while (std::next_permutation(schemas.begin(), schemas.end()));
		return false;
	}

	void SetSearchPath(const SchemaPaths &schemas) {
		auto &database = table.GetDB();
		vector<CatalogSearchEntry> search_path;
		for (auto &schema_path : schemas) {
			search_path.push_back(CatalogSearchEntry::FromSchemaPath(database.GetName(), schema_path));
		}
		search_path.push_back(CatalogSearchEntry::FromSchemaPath(database.GetName(), table.GetSchemaPath()));
		search_path.emplace_back(database.GetName(), Identifier(DEFAULT_SCHEMA));
		ClientData::Get(context).catalog_search_path->Set(std::move(search_path), CatalogSetPathType::SET_DIRECTLY);
	}

private:
	// Whether a binding has failed, the number of its entries that are no dependencies, and that of unused
	// dependencies.
	using Difference = std::tuple<bool, idx_t, idx_t>;

	Difference CompareBinding(const SchemaPaths &schemas) {
		SetSearchPath(schemas);
		auto &catalog = table.GetDB().GetCatalog();
		reference_set_t<CatalogEntry> used_entries;
		try {
			vector<ColumnIndex> columns;
			BindIndexKeys(context, index.parsed_expressions, GetTableEntry(context, table), columns,
			              [&](CatalogEntry &entry) {
				              if (IsMacroOrType(entry.type) && !entry.internal && &entry.ParentCatalog() == &catalog) {
					              used_entries.insert(entry);
				              }
			              });
		} catch (std::exception &exception) {
			if (auto type = ErrorData(exception).Type();
			    type != ExceptionType::BINDER && type != ExceptionType::CATALOG) {
				throw;
			}
			return {true, 0, 0};
		}
		auto &dependencies = index.dependencies.Set();
		idx_t dependency_count = std::count_if(dependencies.begin(), dependencies.end(),
		                                       [](auto &dependency) { return IsMacroOrType(dependency.entry.type); });
		idx_t match_count = std::count_if(used_entries.begin(), used_entries.end(), [&](CatalogEntry &entry) {
			return HasDependency(index.dependencies, entry);
		});
		return {false, used_entries.size() - match_count, dependency_count - match_count};
	}

	ClientContext &context;
	DataTableInfo &table;
	const CreateIndexInfo &index;
};

// Throws if a name in `expression` starts with the alias of the database of `table`, which other processes do not have.
void CheckAliasIsUnused(const ParsedExpression &expression, TableCatalogEntry &table) {
	vector<Identifier> path;
	switch (expression.GetExpressionClass()) {
	case ExpressionClass::FUNCTION:
		path = expression.Cast<FunctionExpression>().GetQualifiedName().Path();
		break;
	case ExpressionClass::TYPE:
		path = expression.Cast<TypeExpression>().GetQualifiedName().Path();
		break;
	case ExpressionClass::COLUMN_REF:
		path = expression.Cast<ColumnRefExpression>().ColumnNames();
		break;
	case ExpressionClass::CAST:
		CheckAliasIsUnused(expression.Cast<CastExpression>().TargetType(), table);
		break;
	default:
		break;
	}
	auto &alias = table.ParentCatalog().GetName();
	if (path.size() > 1 && path[0] == alias && !table.ColumnExists(alias) &&
	    !(path.size() == 2 && expression.GetExpressionClass() == ExpressionClass::COLUMN_REF)) {
		throw BinderException("%s contains the database's alias %s", expression.ToString(), alias);
	}
	ParsedExpressionIterator::EnumerateChildren(expression, [&](auto &child) { CheckAliasIsUnused(child, table); });
}

void CheckUsedEntry(CatalogEntry &entry, TableCatalogEntry &table) {
	auto &catalog = entry.ParentCatalog();
	if (BelongsToOtherDatabase(entry, table.ParentCatalog())) {
		throw BinderException("%s belongs to the database %s", entry.name, catalog.GetName());
	}
	if (entry.type == CatalogType::MACRO_ENTRY) {
		for (auto &macro : entry.Cast<ScalarMacroCatalogEntry>().macros) {
			CheckAliasIsUnused(*macro->Cast<ScalarMacroFunction>().expression, table);
		}
	}
}

// ICU's date parts keep the session's calendar. DuckDB admits only `epoch` in an index, which ignores it.
unique_ptr<Expression> CopyWithoutCalendars(const Expression &key) {
	auto copy = key.Copy();
	ExpressionIterator::EnumerateExpression(copy, [](Expression &expression) {
		if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
			return;
		}
		auto &call = expression.Cast<BoundFunctionExpression>();
		if (auto &name = call.Function().GetName(); name == "epoch" || name == "date_part" || name == "datepart") {
			call.BindInfoMutable().reset();
		}
	});
	return copy;
}

void RebindExpressions(ClientContext &context, LogicalCreateIndex &index) {
	auto &scan = index.children[0]->Cast<LogicalGet>();
	auto column_ids = scan.GetColumnIds();
	auto binder = Binder::CreateBinder(context);
	binder->bind_context.AddBaseTable(scan.table_index, Identifier(), scan.names, scan.returned_types, column_ids,
	                                  index.table);
	IndexBinder index_binder(*binder, context);
	MacroEntries macros;
	index_binder.SetCatalogLookupCallback([&](CatalogEntry &entry) {
		CheckUsedEntry(entry, index.table);
		if (entry.type == CatalogType::MACRO_ENTRY) {
			macros.push_back(entry.Cast<ScalarMacroCatalogEntry>());
		}
	});
	for (idx_t position = 0; position < index.expressions.size(); position++) {
		auto &parsed = *index.info->parsed_expressions[position];
		CheckAliasIsUnused(parsed, index.table);
		auto copy = parsed.Copy();
		auto bound = index_binder.Bind(copy);
		if (!CopyWithoutCalendars(*bound)->Equals(*CopyWithoutCalendars(*index.expressions[position]))) {
			throw BinderException("%s depends on a setting or on the search path; reset the setting, or qualify each "
			                      "macro and type with its schema",
			                      parsed.ToString());
		}
		index.unbound_expressions[position] = bound->Copy();
		index.expressions[position] = std::move(bound);
	}
	if (auto call = FindAmbiguousCall(*index.info, index.table, macros); !call.empty()) {
		throw BinderException("%s contains the database's alias %s", call, index.table.ParentCatalog().GetName());
	}
}

} // namespace

WriterTrialScope::WriterTrialScope() {
	is_inside_writer_trial = true;
}

WriterTrialScope::~WriterTrialScope() {
	is_inside_writer_trial = false;
}

bool HasDependency(const LogicalDependencyList &list, CatalogEntry &entry) {
	auto expected = LogicalDependency(entry).entry;
	auto &dependencies = list.Set();
	return std::any_of(dependencies.begin(), dependencies.end(),
	                   [&](auto &dependency) { return dependency.entry == expected; });
}

bool IsMacroOrType(CatalogType type) {
	return type == CatalogType::MACRO_ENTRY || type == CatalogType::TYPE_ENTRY;
}

SchemaPaths ListDependencySchemas(const CreateInfo &index) {
	SchemaPaths schemas;
	for (auto &dependency : index.dependencies.Set()) {
		auto &path = dependency.entry.schema_path;
		if (IsMacroOrType(dependency.entry.type) && std::find(schemas.begin(), schemas.end(), path) == schemas.end()) {
			schemas.push_back(path);
		}
	}
	return schemas;
}

vector<unique_ptr<Expression>> BindIndexKeys(ClientContext &context,
                                             const vector<unique_ptr<ParsedExpression>> &expressions,
                                             TableCatalogEntry &table, vector<ColumnIndex> &bound_columns,
                                             catalog_entry_callback_t on_lookup) {
	auto &columns = table.GetColumns();
	vector<LogicalType> types;
	vector<Identifier> names;
	for (auto &column : columns.Logical()) {
		types.push_back(column.Type());
		names.push_back(column.Name());
	}
	auto binder = Binder::CreateBinder(context);
	binder->bind_context.AddBaseTable(TableIndex(0), Identifier(), names, types, bound_columns, table);
	IndexBinder index_binder(*binder, context);
	index_binder.SetCatalogLookupCallback(std::move(on_lookup));
	vector<unique_ptr<Expression>> keys;
	for (auto &expression : expressions) {
		auto copy = expression->Copy();
		keys.push_back(index_binder.Bind(copy));
	}
	return keys;
}

void IndexSession::SetView(const SnapshotView &view) {
	auto &transaction = DuckTransaction::Get(*context, database);
	lock_guard<mutex> guard(GetTransactionLock(transaction.GetTransactionManager()));
	transaction.view = view;
}

ErrorData IndexSession::RunBinding(DataTableInfo &table, const CreateIndexInfo &index,
                                   const std::function<void(ClientContext &)> &bind, bool can_reorder,
                                   optional_ptr<const SnapshotView> view) {
	lock_guard<mutex> guard(lock);
	if (!context) {
		context = CreateContext(database.GetDatabase());
	}
	context->transaction.BeginTransaction();
	context->transaction.SetReadOnly();
	ErrorData error;
	try {
		Transaction::Get(*context, database);
		if (view) {
			SetView(*view);
		}
		SchemaOrder order(*context, table, index);
		order.SetSearchPath(order.ListSchemas(can_reorder));
		bind(*context);
	} catch (std::exception &exception) {
		error = ErrorData(exception);
	}
	context->transaction.Rollback(nullptr);
	return error;
}

void IndexSession::RecordAmbiguity(DataTableInfo &table, const CreateIndexInfo &index, idx_t oid) {
	if (database.IsReadOnly() || ListDependencySchemas(index).size() < 2) {
		return;
	}
	auto inspect = [&](ClientContext &session) {
		if (SchemaOrder(session, table, index).IsAmbiguous()) {
			ambiguous_oids.insert(oid);
		}
	};
	RunBinding(table, index, inspect, false);
}

void IndexSession::BindStoredIndexes(DataTableInfo &table) {
	vector<shared_ptr<IndexEntry>> entries;
	for (auto entry : table.GetIndexes().IndexEntries()) {
		if (entry->GetBindState() == IndexBindState::UNBOUND && entry->GetIndexType() == "ART") {
			// DuckDB binds all of a table's indexes at once, and this state makes it skip one.
			entry->SetBindState(IndexBindState::BOUND);
			entries.push_back(entry);
		}
	}
	vector<shared_ptr<IndexEntry>> failed_entries;
	for (auto &entry : entries) {
		entry->SetBindState(IndexBindState::UNBOUND);
		auto definition = CopyDefinition(*entry);
		auto &index = definition->Cast<CreateIndexInfo>();
		auto error = RunBinding(table, index, [&](ClientContext &session) {
			CheckOtherDatabasesAreUnused(session, table, index);
			table.BindIndexes(session, string("ART"));
		});
		if (!error.HasError()) {
			RecordAmbiguity(table, index, entry->GetIndexOid());
			continue;
		}
		// DuckDB reports a key of 1.x that depends on the time zone as corrupt.
		auto type = error.Type();
		if (type != ExceptionType::BINDER && type != ExceptionType::CATALOG && type != ExceptionType::AUTOLOAD &&
		    type != ExceptionType::TRANSACTION && type != ExceptionType::DATA_CORRUPTION) {
			error.Throw();
		}
		entry->SetBindState(IndexBindState::BOUND);
		failed_entries.push_back(entry);
	}
	for (auto &entry : failed_entries) {
		entry->SetBindState(IndexBindState::UNBOUND);
	}
}

ErrorData IndexSession::RebindNewIndex(DuckTransaction &creator, LogicalCreateIndex &index) {
	auto rebind = [&](ClientContext &session) { RebindExpressions(session, index); };
	auto &table = *index.table.GetStorage().GetDataTableInfo();
	// The index can use macros and types that `creator` has not committed. It must also have its keys in the default
	// order.
	auto error = RunBinding(table, *index.info, rebind, false, &creator.view);
	if (!error.HasError()) {
		error = RunBinding(table, *index.info, rebind, true, &creator.view);
	}
	if (!error.HasError()) {
		return {};
	}
	return ErrorData(BinderException("pailfs: other processes could not compute the keys of index %s, so it may use "
	                                 "only default settings, and macros and types that are stored in its database: %s",
	                                 index.info->GetIndexName(), error.RawMessage()));
}

} // namespace pailfs
