#include "replay/shadowed_names.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/execution/index/bound_index.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace pailfs {
namespace {

// Returns the indexes that `committer` has created, and those of the tables that it has altered. If it has created or
// dropped a macro or a type, returns all.
vector<reference<DuckIndexEntry>> ListAffectedIndexes(DuckTransaction &committer,
                                                      const unordered_set<DataTableInfo *> &changed_tables) {
	vector<reference<DuckIndexEntry>> indexes;
	auto add_index = [&](CatalogEntry &entry) {
		if (entry.type == CatalogType::INDEX_ENTRY) {
			indexes.push_back(entry.Cast<DuckIndexEntry>());
		}
	};
	bool has_changed_names = false;
	ScanCatalogEntries(committer, [&](CatalogEntry &old_entry, data_ptr_t) {
		has_changed_names |= IsMacroOrType(old_entry.type) || IsMacroOrType(old_entry.Parent().type);
		add_index(old_entry.Parent());
	});
	committer.manager.GetDB().GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::INDEX_ENTRY, [&](CatalogEntry &index) {
			if (has_changed_names || changed_tables.count(&index.Cast<DuckIndexEntry>().GetDataTableInfo()) > 0) {
				add_index(index);
			}
		});
	});
	return indexes;
}

// Returns the text of `keys`, in which a column's name is its entry of `column_ids`.
string FormatKeys(const vector<unique_ptr<Expression>> &keys, const vector<column_t> &column_ids) {
	string text;
	for (auto &key : keys) {
		auto copy = key->Copy();
		ExpressionIterator::EnumerateExpression(copy, [&](Expression &part) {
			part.ClearAlias();
			if (part.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
				auto column_id = column_ids[part.Cast<BoundColumnRefExpression>().Binding().column_index];
				part.SetAlias(Identifier("#" + std::to_string(column_id)));
			}
		});
		text += copy->ToString() + ";";
	}
	return text;
}

// Binds the keys of `index` as the next process would, and returns their text.
string BindKeys(ClientContext &context, DuckIndexEntry &index, TableCatalogEntry &table,
                catalog_entry_callback_t on_lookup = nullptr) {
	vector<ColumnIndex> bound_columns;
	auto keys = BindIndexKeys(context, index.parsed_expressions, table, bound_columns, std::move(on_lookup));
	vector<column_t> column_ids;
	for (auto &column : bound_columns) {
		column_ids.push_back(table.GetStorageIndex(column).GetPrimaryIndex());
	}
	return FormatKeys(keys, column_ids);
}

// Returns the name of a macro or a type that is newer than the snapshot of `committer`, and that `index` would use
// although it does not depend on it. Returns an empty name if there is none.
Identifier FindShadowingEntry(IndexSession &session, DuckTransaction &committer, DuckIndexEntry &index,
                              TableCatalogEntry &table) {
	Identifier name;
	// The binding can fail because of that entry, or because the index needs an absent extension.
	session.RunBinding(index.GetDataTableInfo(), index.GetInfo()->Cast<CreateIndexInfo>(), [&](ClientContext &context) {
		session.SetView({committer.GetTransactionId(), VisibilityBound::AllCommitted()});
		BindKeys(context, index, table, [&](CatalogEntry &entry) {
			if (IsMacroOrType(entry.type) && &entry.ParentCatalog() == &table.ParentCatalog() &&
			    entry.timestamp.load() >= committer.view.visibility_bound &&
			    !HasDependency(index.dependencies, entry)) {
				name = entry.name;
			}
		});
	});
	return name;
}

// Returns whether the next process would bind other keys for `index` than this one has. False if this one has none.
bool HasChangedKeys(IndexSession &session, DuckTransaction &committer, DuckIndexEntry &index, TableCatalogEntry &table,
                    bool is_table_changed) {
	// A dropped index of that name stays until the commit.
	unordered_set<string> current_keys;
	for (auto entry : index.GetDataTableInfo().GetIndexes().IndexEntries()) {
		if (entry->GetBindState() == IndexBindState::BOUND) {
			auto stored_index = entry->GetReadHandle<BoundIndex>();
			if (stored_index->name == index.name) {
				current_keys.insert(FormatKeys(stored_index->unbound_expressions, stored_index->GetColumnIds()));
			}
		}
	}
	if (current_keys.empty()) {
		return false;
	}
	string keys;
	const SnapshotView view {committer.GetTransactionId(), VisibilityBound::AllCommitted()};
	auto bind = [&](ClientContext &context) { keys = BindKeys(context, index, table); };
	auto info = unique_ptr_cast<CreateInfo, CreateIndexInfo>(index.GetInfo());
	if (!session.RunBinding(index.GetDataTableInfo(), *info, bind, true, &view).HasError()) {
		return current_keys.count(keys) == 0;
	}
	// A user's session can have bound an imported index with its temporary macros, which must not prevent other macros.
	return is_table_changed || !session.RunBinding(index.GetDataTableInfo(), *info, bind).HasError();
}

} // namespace

ErrorData FindShadowedIndex(IndexSession &session, DuckTransaction &committer) {
	CatalogTransaction view(committer.manager.GetDB().GetDatabase(), committer.GetTransactionId(),
	                        VisibilityBound::AllCommitted());
	unordered_set<DataTableInfo *> changed_tables;
	for (DuckTableEntry &table : ListChangedTables(committer)) {
		changed_tables.insert(table.GetStorage().GetDataTableInfo().get());
	}
	for (DuckIndexEntry &index : ListAffectedIndexes(committer, changed_tables)) {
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
		if (HasChangedKeys(session, committer, index, table->Cast<TableCatalogEntry>(),
		                   changed_tables.count(&index.GetDataTableInfo()) > 0)) {
			return ErrorData(TransactionException(
			    "pailfs: this transaction would change the keys of index %s, since a name in its expression would get "
			    "another meaning; choose another name, or drop the index first",
			    index.name));
		}
	}
	return {};
}

} // namespace pailfs
