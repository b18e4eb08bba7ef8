#include "writer/row_conflicts.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "private_members.hpp"
#include "writer/scanned_tables.hpp"

namespace pailfs {
namespace {

idx_t CountColumnsAndFields(DuckTableEntry &table) {
	idx_t field_count = table.GetStorage().ColumnCount();
	for (auto &column_type : table.GetStorage().GetTypes()) {
		TypeVisitor::Contains(column_type, [&](const LogicalType &type) {
			field_count += type.id() == LogicalTypeId::STRUCT ? StructType::GetChildCount(type) : 0;
			return false;
		});
	}
	return field_count;
}

bool HasAddedTableOrColumn(DuckTransaction &transaction) {
	auto tables = ListChangedTables(transaction);
	return std::any_of(tables.begin(), tables.end(), [](DuckTableEntry &table) {
		return table.Child().type != CatalogType::TABLE_ENTRY ||
		       CountColumnsAndFields(table) > CountColumnsAndFields(table.Child().Cast<DuckTableEntry>());
	});
}

// Returns whether the change of `table` drops or renames it, or drops a column or a field. A change of a column's type
// also converts the rows that `transaction` cannot see, so it counts only if the old values can have a new copy.
bool IsReplaced(DuckTransaction &transaction, DuckTableEntry &table) {
	if (table.Parent().type != CatalogType::TABLE_ENTRY) {
		return true;
	}
	auto &new_table = table.Parent().Cast<DuckTableEntry>();
	if (CountColumnsAndFields(new_table) != CountColumnsAndFields(table)) {
		return CountColumnsAndFields(new_table) < CountColumnsAndFields(table);
	}
	return new_table.GetStorage().GetRowGroupCollection() != table.GetStorage().GetRowGroupCollection() &&
	       (HasAddedTableOrColumn(transaction) || HasCopiedTable(*transaction.context.lock(), table.GetStorage()));
}

} // namespace

RowConflicts::ChangedRows RowConflicts::ListChangedRows(DuckTransaction &transaction) {
	ChangedRows rows;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto first_row = update.row_group_start + update.vector_index * STANDARD_VECTOR_SIZE;
			auto &flags = rows.updated[{update.table->GetStorage().GetDataTableInfo().get(), first_row}];
			std::for_each_n(update.GetTuples(), update.N, [&](sel_t row) { flags.set(row); });
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			auto &flags = rows.deleted[{deletion.table->GetStorage().GetDataTableInfo().get(), deletion.base_row}];
			for (idx_t index = 0; index < deletion.count; index++) {
				flags.set(deletion.is_consecutive ? index : deletion.GetRows()[index]);
			}
		}
	});
	for (auto set : {&rows.updated, &rows.deleted}) {
		for (auto &entry : *set) {
			rows.tables.insert(entry.first.first);
		}
	}
	for (auto &local_table : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		rows.tables.insert(local_table->table_ref.get().GetDataTableInfo().get());
	}
	return rows;
}

void RowConflicts::CheckDisjoint(const RowSet &own_rows, const RowSet &other_rows) {
	for (auto &[vector, flags] : other_rows) {
		if (auto own = own_rows.find(vector); own != own_rows.end() && (own->second & flags).any()) {
			throw TransactionException("pailfs: conflict on update: another transaction has changed the same row of "
			                           "table %s, and one of the changes would be lost; repeat this transaction",
			                           vector.first->GetTableName());
		}
	}
}

void RowConflicts::CheckDroppedData(DuckTransaction &transaction, const std::set<DataTableInfo *> &changed_tables) {
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.type != CatalogType::TABLE_ENTRY) {
			return;
		}
		auto &table = old_entry.Cast<DuckTableEntry>().GetStorage();
		if (changed_tables.count(table.GetDataTableInfo().get()) &&
		    IsReplaced(transaction, old_entry.Cast<DuckTableEntry>()) &&
		    HasScannedTable(*transaction.context.lock(), table)) {
			throw TransactionException(
			    "pailfs: conflict on migration: another transaction has changed rows of table %s since "
			    "this one began, and one of the changes would be lost; repeat this transaction",
			    old_entry.name);
		}
	});
}

void RowConflicts::BeginCommit(DuckTransaction &transaction) {
	auto rows = ListChangedRows(transaction);
	auto lowest_bound = transaction.GetTransactionManager().LowestVisibilityBound();
	lock_guard<mutex> guard(lock);
	while (!commits.empty() && commits.begin()->first < lowest_bound) {
		commits.erase(commits.begin());
	}
	auto bound = transaction.view.visibility_bound;
	std::set<DataTableInfo *> changed_tables;
	for (auto other = commits.rbegin(); other != commits.rend() && other->first >= bound; ++other) {
		CheckDisjoint(rows.updated, other->second.updated);
		CheckDisjoint(rows.updated, other->second.deleted);
		CheckDisjoint(rows.deleted, other->second.updated);
		// A commit that has only begun fails itself if its table has been dropped or altered.
		if (other->first < TRANSACTION_ID_START) {
			changed_tables.insert(other->second.tables.begin(), other->second.tables.end());
		}
	}
	CheckDroppedData(transaction, changed_tables);
	commits.emplace(transaction.GetTransactionId(), std::move(rows));
}

void RowConflicts::EndCommit(transaction_t transaction_id, transaction_t commit_id) {
	lock_guard<mutex> guard(lock);
	if (auto commit = commits.extract(transaction_id); commit && commit_id != 0) {
		commit.key() = commit_id;
		commits.insert(std::move(commit));
	}
}

} // namespace pailfs
