#include "writer/row_conflicts.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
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

uint64_t GetTableId(DataTable &table) {
	return CastPointerToValue(table.GetDataTableInfo().get());
}

// Returns whether a cast from `source` to `target` either fails or keeps the whole value.
bool IsLosslessCast(const LogicalType &source, const LogicalType &target) {
	auto is_decimal = source.id() == LogicalTypeId::DECIMAL;
	switch (target.id()) {
	case LogicalTypeId::VARCHAR:
		// The text of a variant or a union omits its type.
		return !source.IsNested();
	case LogicalTypeId::DECIMAL:
		return source.IsIntegral() || (is_decimal && DecimalType::GetScale(source) <= DecimalType::GetScale(target));
	case LogicalTypeId::DOUBLE:
		return source.id() == LogicalTypeId::FLOAT ||
		       (source.IsIntegral() && GetTypeIdSize(source.InternalType()) <= sizeof(int32_t));
	case LogicalTypeId::TIMESTAMP:
		return source.id() == LogicalTypeId::DATE;
	default:
		return source.IsIntegral() && target.IsIntegral();
	}
}

// Returns whether the change of `table`, with the undo entry's `extra_data`, is a conversion that can drop a part of a
// value.
bool IsLossyConversion(DuckTableEntry &table, data_ptr_t extra_data) {
	auto info = DeserializeAlterInfo(extra_data);
	if (info->Cast<AlterInfo>().type != AlterType::ALTER_TABLE ||
	    info->Cast<AlterTableInfo>().alter_table_type != AlterTableType::ALTER_COLUMN_TYPE) {
		return false;
	}
	auto &change = info->Cast<ChangeColumnTypeInfo>();
	auto &name = change.column_path[0];
	auto &type = table.Parent().Cast<DuckTableEntry>().GetColumn(name).Type();
	if (type.HasAlias() || !IsLosslessCast(table.GetColumn(name).Type(), type)) {
		return true;
	}
	ColumnRefExpression column(name);
	return !change.expression->Equals(column) && !change.expression->Equals(CastExpression(type, column.Copy()));
}

// Returns whether the change of `table` drops or renames it, or drops a column or a field.
bool IsReplaced(DuckTableEntry &table) {
	return table.Parent().type != CatalogType::TABLE_ENTRY ||
	       CountColumnsAndFields(table.Parent().Cast<DuckTableEntry>()) < CountColumnsAndFields(table);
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
	auto context = transaction.context.lock();
	// The tables that were scanned before the current change. A later scan sees only converted values.
	unordered_set<uint64_t> scanned_table_ids;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t extra_data) {
		if (old_entry.type != CatalogType::TABLE_ENTRY) {
			return;
		}
		auto &table = old_entry.Cast<DuckTableEntry>();
		auto table_id = GetTableId(table.GetStorage());
		if (std::count(changed_tables.begin(), changed_tables.end(), table_id) == 0) {
			return;
		}
		if (HasScannedVersion(*context, table.GetStorage())) {
			scanned_table_ids.insert(table_id);
		}
		if (IsReplaced(table) ? HasScannedTable(*context, table.GetStorage())
		                      : scanned_table_ids.count(table_id) > 0 && IsLossyConversion(table, extra_data)) {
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
