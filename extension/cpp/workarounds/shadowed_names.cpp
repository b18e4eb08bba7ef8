#include "workarounds/shadowed_names.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression_binder/index_binder.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace pailfs {
namespace {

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

// Returns the name of a macro or a type that is newer than the snapshot of `committer`, and that `index` would use
// although it does not depend on it. Returns an empty name if there is none.
Identifier FindShadowingEntry(IndexSession &session, DuckTransaction &committer, DuckIndexEntry &index,
                              TableCatalogEntry &table) {
	Identifier name;
	// The binding can fail because of that entry, or because the index needs an absent extension.
	session.RunBinding(index.GetDataTableInfo(), index.dependencies, [&](ClientContext &context) {
		session.SetView({committer.GetTransactionId(), VisibilityBound::AllCommitted()});
		vector<ColumnIndex> column_ids;
		auto &columns = table.GetColumns();
		vector<LogicalType> types;
		vector<Identifier> names;
		for (auto &column : columns.Logical()) {
			types.push_back(column.Type());
			names.push_back(column.Name());
		}
		auto binder = Binder::CreateBinder(context);
		binder->bind_context.AddBaseTable(TableIndex(0), Identifier(), names, types, column_ids, table);
		IndexBinder index_binder(*binder, context);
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

} // namespace

ErrorData FindShadowedIndex(IndexSession &session, DuckTransaction &committer) {
	CatalogTransaction view(committer.manager.GetDB().GetDatabase(), committer.GetTransactionId(),
	                        VisibilityBound::AllCommitted());
	for (DuckIndexEntry &index : ListAffectedIndexes(committer)) {
		auto table = index.schema.GetEntry(view, CatalogType::TABLE_ENTRY, index.GetTableName());
		// `committer` can have dropped either.
		if (!table || table->type != CatalogType::TABLE_ENTRY ||
		    index.schema.GetEntry(view, CatalogType::INDEX_ENTRY, index.name).get() != &index) {
			continue;
		}
		auto name = FindShadowingEntry(session, committer, index, table->Cast<TableCatalogEntry>());
		if (!name.empty()) {
			return ErrorData(TransactionException("pailfs: the macro or type %s would change the keys of index %s, "
			                                      "which uses that name; choose another name, or drop the index first",
			                                      name, index.name));
		}
	}
	return {};
}

} // namespace pailfs
