#include "writer/row_conflicts.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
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

uint64_t GetTableId(DataTable &table) {
	return CastPointerToValue(table.GetDataTableInfo().get());
}

// Returns whether `transaction` has stored values in `table` that its conversion to `new_table` does not replace: in
// new rows, or earlier in another column or field.
bool HasWrittenBesideConversion(DuckTransaction &transaction, DuckTableEntry &table, DuckTableEntry &new_table) {
	auto &storage = table.GetStorage();
	auto local_tables = GetLocalTables(transaction.GetLocalStorage()).GetEntries();
	bool has_written = std::any_of(local_tables.begin(), local_tables.end(), [&](auto &local_table) {
		return GetTableId(local_table->table_ref) == GetTableId(storage) &&
		       local_table->GetCollection().GetTotalRows() > 0;
	});
	auto old_types = storage.GetTypes();
	auto new_types = new_table.GetStorage().GetTypes();
	bool is_converted = false;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		is_converted |= type == UndoFlags::CATALOG_ENTRY && Load<CatalogEntry *>(payload) == &table;
		if (type != UndoFlags::UPDATE_TUPLE || is_converted) {
			return;
		}
		auto &update = *reinterpret_cast<UpdateInfo *>(payload);
		if (GetTableId(update.table->GetStorage()) == GetTableId(storage)) {
			auto index = update.column_index;
			has_written |=
			    index >= old_types.size() || old_types[index] == new_types[index] || old_types[index].IsNested();
		}
	});
	return has_written;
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
	       (HasAddedTableOrColumn(transaction) || HasCopiedTable(*transaction.context.lock(), table.GetStorage()) ||
	        HasWrittenBesideConversion(transaction, table, new_table));
}

// VisibilityBound offers only comparisons.
transaction_t GetFirstHiddenId(VisibilityBound bound) {
	static_assert(sizeof(bound) == sizeof(transaction_t));
	return Load<transaction_t>(const_data_ptr_cast(&bound));
}

// Adds the qualifiers of function names that name a column, as in `amount.abs()`. DuckDB lists no such dependency.
void AddChainedColumns(const ColumnList &columns, const ParsedExpression &expression, vector<string> &names) {
	if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
		auto &path = expression.Cast<FunctionExpression>().GetQualifiedName().Path();
		for (idx_t index = 0; index + 1 < path.size(); index++) {
			if (columns.ColumnExists(path[index])) {
				names.push_back(path[index].GetIdentifierName());
			}
		}
	}
	ParsedExpressionIterator::EnumerateChildren(
	    expression, [&](const ParsedExpression &child) { AddChainedColumns(columns, child, names); });
}

// Adds the physical indexes of the columns from which `column` is computed, or its own.
void AddStoredColumns(const ColumnList &columns, const ColumnDefinition &column, unordered_set<string> &visited_names,
                      vector<uint64_t> &stored_columns) {
	if (!column.Generated()) {
		stored_columns.push_back(column.Physical().index);
		return;
	}
	vector<string> names;
	column.GetListOfDependencies(names);
	AddChainedColumns(columns, column.GeneratedExpression(), names);
	for (auto &name : names) {
		if (visited_names.insert(name).second) {
			AddStoredColumns(columns, columns.GetColumn(Identifier(name)), visited_names, stored_columns);
		}
	}
}

void AddGeneratedColumns(DuckTableEntry &table, ChangedRows &rows) {
	for (auto &column : table.GetColumns().Logical()) {
		if (column.Generated()) {
			unordered_set<string> visited_names;
			vector<uint64_t> stored_columns;
			AddStoredColumns(table.GetColumns(), column, visited_names, stored_columns);
			rows.add_generated_column(GetTableId(table.GetStorage()), {stored_columns.data(), stored_columns.size()});
		}
	}
}

// Only a dropped column changes the indexes of others, and CheckDroppedData fails that transaction.
rust::Box<ChangedRows> ListChangedRows(DuckTransaction &transaction) {
	auto rows = create_changed_rows();
	unordered_set<DuckTableEntry *> updated_tables;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto first_row = update.row_group_start + update.vector_index * STANDARD_VECTOR_SIZE;
			rows->add_update(GetTableId(update.table->GetStorage()), first_row, update.column_index,
			                 {update.GetTuples(), update.N});
			if (updated_tables.insert(update.table).second) {
				AddGeneratedColumns(*update.table, *rows);
			}
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			auto table_id = GetTableId(deletion.table->GetStorage());
			if (deletion.is_consecutive) {
				rows->add_prefix_delete(table_id, deletion.base_row, deletion.count);
			} else {
				rows->add_delete(table_id, deletion.base_row, {deletion.GetRows(), deletion.count});
			}
		}
	});
	for (auto &local_table : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		rows->add_table(GetTableId(local_table->table_ref));
	}
	return rows;
}

void CheckDroppedData(DuckTransaction &transaction, const rust::Vec<uint64_t> &changed_tables) {
	if (changed_tables.empty()) {
		return;
	}
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.type != CatalogType::TABLE_ENTRY) {
			return;
		}
		auto &table = old_entry.Cast<DuckTableEntry>().GetStorage();
		if (std::count(changed_tables.begin(), changed_tables.end(), GetTableId(table)) > 0 &&
		    IsReplaced(transaction, old_entry.Cast<DuckTableEntry>()) &&
		    HasScannedTable(*transaction.context.lock(), table)) {
			throw TransactionException(
			    "pailfs: conflict on migration: another transaction has changed rows of table %s since "
			    "this one began, and one of the changes would be lost; repeat this transaction",
			    old_entry.name);
		}
	});
}

} // namespace

void RowConflicts::BeginCommit(DuckTransaction &transaction) {
	auto overlap = commits->begin_commit(transaction.GetTransactionId(), ListChangedRows(transaction),
	                                     GetFirstHiddenId(transaction.view.visibility_bound),
	                                     GetFirstHiddenId(transaction.GetTransactionManager().LowestVisibilityBound()));
	if (overlap.conflicting_table != 0) {
		auto &table = *reinterpret_cast<DataTableInfo *>(cast_uint64_to_pointer(overlap.conflicting_table));
		throw TransactionException("pailfs: conflict on update: another transaction has changed the same row of "
		                           "table %s, and one of the changes would be lost; repeat this transaction",
		                           table.GetTableName());
	}
	try {
		CheckDroppedData(transaction, overlap.changed_tables);
	} catch (...) {
		EndCommit(transaction.GetTransactionId(), 0);
		throw;
	}
}

void RowConflicts::EndCommit(transaction_t transaction_id, transaction_t commit_id) {
	commits->end_commit(transaction_id, commit_id);
}

} // namespace pailfs
