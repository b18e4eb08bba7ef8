#include "replay/catalog_changes.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/dependency/dependency_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/sequence_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_set.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool HasDependencies(StandardEntry &entry) {
	auto &dependencies = entry.dependencies.Set();
	return std::any_of(dependencies.begin(), dependencies.end(),
	                   [](auto &dependency) { return dependency.entry.type != CatalogType::SCHEMA_ENTRY; });
}

bool HasExpressions(TableCatalogEntry &table) {
	for (auto &column : table.GetColumns().Logical()) {
		if (column.Generated() ||
		    (column.HasDefaultValue() && column.DefaultValue().GetExpressionClass() != ExpressionClass::CONSTANT)) {
			return true;
		}
	}
	return false;
}

bool HasOtherConstraints(TableCatalogEntry &table) {
	auto &constraints = table.GetConstraints();
	return std::any_of(constraints.begin(), constraints.end(), [](auto &constraint) {
		return constraint->type != ConstraintType::NOT_NULL && constraint->type != ConstraintType::UNIQUE;
	});
}

EntryKind GetEntryKind(CatalogEntry &entry) {
	// A tombstone and the placeholder before a new entry both have this flag.
	if (entry.deleted) {
		return EntryKind::Absent;
	}
	switch (entry.type) {
	case CatalogType::RENAMED_ENTRY:
		return EntryKind::RenameMarker;
	case CatalogType::SCHEMA_ENTRY:
		return EntryKind::Schema;
	case CatalogType::TABLE_ENTRY:
		return EntryKind::Table;
	case CatalogType::VIEW_ENTRY:
		return EntryKind::View;
	case CatalogType::DEPENDENCY_ENTRY:
		return entry.Cast<DependencyEntry>().Subject().entry.type == CatalogType::SCHEMA_ENTRY
		           ? EntryKind::SchemaMembership
				   : EntryKind::Other;
	default:
		return EntryKind::Other;
	}
}

EntryDescription DescribeEntry(CatalogEntry &entry) {
	auto kind = GetEntryKind(entry);
	auto is_table = kind == EntryKind::Table;
	return {kind, (is_table || kind == EntryKind::View) && HasDependencies(entry.Cast<StandardEntry>()),
	        is_table && HasExpressions(entry.Cast<TableCatalogEntry>()),
	        is_table && HasOtherConstraints(entry.Cast<TableCatalogEntry>())};
}

bool HasCommittedDrop(CatalogEntry &entry) {
	lock_guard<mutex> guard(entry.set->GetCatalogLock());
	for (auto version = &entry; version->HasParent();) {
		version = &version->Parent();
		if (version->deleted && version->timestamp < TRANSACTION_ID_START) {
			return true;
		}
	}
	return false;
}

// A new dependent entry would refer to the table's old name or columns. DuckDB makes this check only for a DROP.
void CheckAlteredTable(DuckTransaction &transaction, CatalogEntry &table) {
	auto &catalog = table.ParentCatalog();
	CatalogTransaction latest(catalog.GetDatabase(), MAX_TRANSACTION_ID, VisibilityBound::AllCommitted());
	try {
		(*catalog.GetDependencyManager().*GetDependencyCheck())(latest, transaction.view.visibility_bound, table);
	} catch (std::exception &exception) {
		if (ErrorData(exception).Type() != ExceptionType::DEPENDENCY) {
			throw;
		}
		throw TransactionException("pailfs: this transaction has altered table \"%s\", on which another has created a "
		                           "dependent entry such as a trigger; repeat it",
		                           table.name.GetIdentifierName());
	}
}

// Returns the position of the column of `update` in `table`, a later version of its table, if an index uses it.
optional_idx FindUpdatedColumn(UpdateInfo &update, DuckTableEntry &table) {
	const ColumnData *column = &update.segment->column_data;
	while (column->HasParent()) {
		column = &column->Parent();
	}
	auto &storage = table.GetStorage();
	auto node = FindRowGroup(*storage.GetRowGroupCollection(), update.row_group_start);
	for (auto index : storage.GetDataTableInfo()->GetIndexes().GetIndexedColumns()) {
		if (node && index < storage.ColumnCount() && &node->GetNode().GetRawColumnData(index) == column) {
			return index;
		}
	}
	return {};
}

// DuckDB updates an indexed column by a delete and an insert, but decides that when it binds the UPDATE.
void CheckUpdatedColumns(DuckTransaction &transaction) {
	std::map<DataTableInfo *, DuckTableEntry *> altered_tables;
	for (DuckTableEntry &table : ListChangedTables(transaction)) {
		altered_tables[table.GetStorage().GetDataTableInfo().get()] = &table;
	}
	std::set<std::pair<DuckTableEntry *, idx_t>> columns;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto altered = altered_tables.find(update.table->GetStorage().GetDataTableInfo().get());
			if (altered == altered_tables.end()) {
				columns.emplace(update.table, update.column_index);
			} else if (auto index = FindUpdatedColumn(update, *altered->second); index.IsValid()) {
				columns.emplace(altered->second, index.GetIndex());
			}
		}
	});
	for (auto [table, column_index] : columns) {
		// Another transaction's ALTER can have moved the columns, and is a conflict of its own.
		if (table->GetStorage().IsMainTable() &&
		    table->GetStorage().GetDataTableInfo()->GetIndexes().GetIndexedColumns().count(column_index) > 0) {
			throw TransactionException("pailfs: this transaction has updated a column of table \"%s\" while another "
			                           "transaction created an index on it, or before its own did; repeat it, and "
			                           "commit the UPDATE first",
			                           table->name.GetIdentifierName());
		}
	}
}

} // namespace

bool RequiresCheckpoint(DuckTransaction &transaction) {
	bool is_required = false;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		is_required = is_required || !is_allowed_in_wal(DescribeEntry(old_entry), DescribeEntry(old_entry.Parent()));
	});
	return is_required;
}

vector<reference<CatalogEntry>> ListDroppedEntries(DuckTransaction &transaction, CatalogType type) {
	vector<reference<CatalogEntry>> entries;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.type == type && old_entry.Parent().type == CatalogType::DELETED_ENTRY) {
			entries.push_back(old_entry);
		}
	});
	return entries;
}

void CheckCatalogConflicts(DuckTransaction &transaction, bool has_catalog_changes) {
	// The WAL would have the sequence's value after its drop.
	for (auto &usage : GetSequenceUsage(transaction)) {
		if (HasCommittedDrop(usage.first)) {
			throw TransactionException("pailfs: this transaction has advanced sequence \"%s\", which another has "
			                           "dropped or replaced; repeat it",
			                           usage.first.get().name.GetIdentifierName());
		}
	}
	CheckUpdatedColumns(transaction);
	if (!has_catalog_changes) {
		return;
	}
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.type == CatalogType::TABLE_ENTRY && !old_entry.Parent().deleted) {
			CheckAlteredTable(transaction, old_entry);
		}
	});
}

} // namespace pailfs
