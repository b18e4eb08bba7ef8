#include "workarounds/index_session.hpp"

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
#include "duckdb/planner/expression_binder/index_binder.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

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

LogicalDependencyList GetDependencies(IndexEntry &unbound_entry) {
	auto index = unbound_entry.GetReadHandle<UnboundIndex>();
	return index->GetCreateInfo().dependencies;
}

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
	if (!entry.internal && &catalog != &table.ParentCatalog() && !catalog.IsSystemCatalog()) {
		throw BinderException("%s belongs to the database %s", entry.name, catalog.GetName());
	}
	if (entry.type == CatalogType::MACRO_ENTRY) {
		for (auto &macro : entry.Cast<ScalarMacroCatalogEntry>().macros) {
			CheckAliasIsUnused(*macro->Cast<ScalarMacroFunction>().expression, table);
		}
	}
}

void RebindExpressions(ClientContext &context, LogicalCreateIndex &index) {
	auto &scan = index.children[0]->Cast<LogicalGet>();
	auto column_ids = scan.GetColumnIds();
	auto binder = Binder::CreateBinder(context);
	binder->bind_context.AddBaseTable(scan.table_index, Identifier(), scan.names, scan.returned_types, column_ids,
	                                  index.table);
	IndexBinder index_binder(*binder, context);
	index_binder.SetCatalogLookupCallback([&](CatalogEntry &entry) { CheckUsedEntry(entry, index.table); });
	for (idx_t position = 0; position < index.expressions.size(); position++) {
		auto &parsed = *index.info->parsed_expressions[position];
		CheckAliasIsUnused(parsed, index.table);
		auto copy = parsed.Copy();
		auto bound = index_binder.Bind(copy);
		if (!bound->Equals(*index.expressions[position])) {
			throw BinderException("%s depends on a setting or on the search path", parsed.ToString());
		}
		index.unbound_expressions[position] = bound->Copy();
		index.expressions[position] = std::move(bound);
	}
}

} // namespace

bool IsMacroOrType(CatalogType type) {
	return type == CatalogType::MACRO_ENTRY || type == CatalogType::TYPE_ENTRY;
}

void IndexSession::SetView(const SnapshotView &view) {
	auto &transaction = DuckTransaction::Get(*context, database);
	lock_guard<mutex> guard(GetTransactionLock(transaction.GetTransactionManager()));
	transaction.view = view;
}

ErrorData IndexSession::RunBinding(DataTableInfo &table, const LogicalDependencyList &dependencies,
                                   const std::function<void(ClientContext &)> &bind) {
	lock_guard<mutex> guard(lock);
	if (!context) {
		context = CreateContext(database.GetDatabase());
	}
	vector<CatalogSearchEntry> search_path;
	for (auto &dependency : dependencies.Set()) {
		if (IsMacroOrType(dependency.entry.type)) {
			search_path.push_back(CatalogSearchEntry::FromSchemaPath(database.GetName(), dependency.entry.schema_path));
		}
	}
	search_path.push_back(CatalogSearchEntry::FromSchemaPath(database.GetName(), table.GetSchemaPath()));
	search_path.emplace_back(database.GetName(), Identifier(DEFAULT_SCHEMA));
	ClientData::Get(*context).catalog_search_path->Set(std::move(search_path), CatalogSetPathType::SET_DIRECTLY);
	context->transaction.BeginTransaction();
	context->transaction.SetReadOnly();
	ErrorData error;
	try {
		Transaction::Get(*context, database);
		bind(*context);
	} catch (std::exception &exception) {
		error = ErrorData(exception);
	}
	context->transaction.Rollback(nullptr);
	return error;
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
		auto dependencies = GetDependencies(*entry);
		auto error =
		    RunBinding(table, dependencies, [&](ClientContext &session) { table.BindIndexes(session, string("ART")); });
		if (!error.HasError()) {
			continue;
		}
		auto type = error.Type();
		if (type != ExceptionType::BINDER && type != ExceptionType::CATALOG && type != ExceptionType::AUTOLOAD &&
		    type != ExceptionType::TRANSACTION) {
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
	auto error =
	    RunBinding(*index.table.GetStorage().GetDataTableInfo(), index.info->dependencies, [&](ClientContext &session) {
		    // The index can use macros and types that `creator` has not committed.
		    SetView(creator.view);
		    RebindExpressions(session, index);
	    });
	if (!error.HasError()) {
		return {};
	}
	return ErrorData(BinderException("pailfs: other processes could not compute the keys of index %s, so it may use "
	                                 "only default settings, and macros and types that are stored in its database: %s",
	                                 index.info->GetIndexName(), error.RawMessage()));
}

} // namespace pailfs
