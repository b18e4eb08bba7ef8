#include "workarounds/index_session.hpp"

#include "adapter/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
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

bool IsMacroOrType(CatalogType type) {
	return type == CatalogType::MACRO_ENTRY || type == CatalogType::TYPE_ENTRY;
}

// A stored dependency has the alias of the writer that created it, so `LogicalDependencyList::Contains` can miss it.
bool HasDependency(DuckIndexEntry &index, CatalogEntry &entry) {
	auto expected = LogicalDependency(entry).entry;
	auto &dependencies = index.dependencies.Set();
	return std::any_of(dependencies.begin(), dependencies.end(),
	                   [&](auto &dependency) { return dependency.entry == expected; });
}

// Returns the indexes that `committer` has created, and the committed ones if it has created a macro or a type.
vector<reference<DuckIndexEntry>> ListAffectedIndexes(DuckTransaction &committer) {
	vector<reference<DuckIndexEntry>> indexes;
	auto add_index = [&](CatalogEntry &entry) {
		if (entry.type == CatalogType::INDEX_ENTRY) {
			indexes.push_back(entry.Cast<DuckIndexEntry>());
		}
	};
	bool has_new_name = false;
	ScanCatalogEntries(committer, [&](CatalogEntry &old_entry, data_ptr_t) {
		has_new_name |= IsMacroOrType(old_entry.Parent().type);
		add_index(old_entry.Parent());
	});
	if (has_new_name) {
		committer.manager.GetDB().GetCatalog().Cast<DuckCatalog>().ScanSchemas(
		    [&](SchemaCatalogEntry &schema) { schema.Scan(CatalogType::INDEX_ENTRY, add_index); });
	}
	return indexes;
}

} // namespace

void IndexSession::SetView(const SnapshotView &view) {
	auto &transaction = DuckTransaction::Get(*context, database);
	lock_guard<mutex> guard(GetTransactionLock(transaction.GetTransactionManager()));
	transaction.view = view;
}

ErrorData IndexSession::RunBinding(DataTableInfo &table, const LogicalDependencyList &dependencies,
                                   const std::function<void()> &bind) {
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
		bind();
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
		auto error = RunBinding(table, dependencies, [&] { table.BindIndexes(*context, string("ART")); });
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
	auto error = RunBinding(*index.table.GetStorage().GetDataTableInfo(), index.info->dependencies, [&] {
		// The index can use macros and types that `creator` has not committed.
		SetView(creator.view);
		RebindExpressions(*context, index);
	});
	if (!error.HasError()) {
		return {};
	}
	return ErrorData(BinderException("pailfs: other processes could not compute the keys of index %s, so it may use "
	                                 "only default settings, and macros and types that are stored in its database: %s",
	                                 index.info->GetIndexName(), error.RawMessage()));
}

Identifier IndexSession::FindShadowingEntry(DuckTransaction &committer, DuckIndexEntry &index,
                                            TableCatalogEntry &table) {
	Identifier name;
	// The binding can fail because of that entry, or because the index needs an absent extension.
	RunBinding(index.GetDataTableInfo(), index.dependencies, [&] {
		SetView({committer.GetTransactionId(), VisibilityBound::AllCommitted()});
		vector<ColumnIndex> column_ids;
		auto &columns = table.GetColumns();
		vector<LogicalType> types;
		vector<Identifier> names;
		for (auto &column : columns.Logical()) {
			types.push_back(column.Type());
			names.push_back(column.Name());
		}
		auto binder = Binder::CreateBinder(*context);
		binder->bind_context.AddBaseTable(TableIndex(0), Identifier(), names, types, column_ids, table);
		IndexBinder index_binder(*binder, *context);
		index_binder.SetCatalogLookupCallback([&](CatalogEntry &entry) {
			if (IsMacroOrType(entry.type) && &entry.ParentCatalog() == &table.ParentCatalog() &&
			    entry.timestamp.load() >= committer.view.visibility_bound && !HasDependency(index, entry)) {
				name = entry.name;
			}
		});
		for (auto &expression : index.parsed_expressions) {
			auto copy = expression->Copy();
			index_binder.Bind(copy);
		}
	});
	return name;
}

ErrorData IndexSession::FindShadowedIndex(DuckTransaction &committer) {
	CatalogTransaction view(database.GetDatabase(), committer.GetTransactionId(), VisibilityBound::AllCommitted());
	for (DuckIndexEntry &index : ListAffectedIndexes(committer)) {
		auto table = index.schema.GetEntry(view, CatalogType::TABLE_ENTRY, index.GetTableName());
		// `committer` can have dropped either.
		if (!table || table->type != CatalogType::TABLE_ENTRY ||
		    index.schema.GetEntry(view, CatalogType::INDEX_ENTRY, index.name).get() != &index) {
			continue;
		}
		auto name = FindShadowingEntry(committer, index, table->Cast<TableCatalogEntry>());
		if (!name.empty()) {
			return ErrorData(TransactionException("pailfs: the macro or type %s would change the keys of index %s, "
			                                      "which uses that name; choose another name, or drop the index first",
			                                      name, index.name));
		}
	}
	return {};
}

} // namespace pailfs
