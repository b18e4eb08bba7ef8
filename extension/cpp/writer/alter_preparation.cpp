#include "writer/alter_preparation.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_version_manager.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool HasAlterType(const AlterInfo &alter, AlterTableType type) {
	return alter.type == AlterType::ALTER_TABLE && alter.Cast<AlterTableInfo>().alter_table_type == type;
}

bool HasRowsAfterSnapshot(DuckTransaction &transaction, DataTable &table) {
	ScanOptions options {TransactionData(transaction)};
	options.delete_type = DeletedScanType::INCLUDE_ALL_DELETED;
	auto row_groups = table.GetRowGroupCollection()->GetRowGroups();
	for (auto &node : row_groups->SegmentNodes()) {
		auto &row_group = node.GetNode();
		if (row_group.GetOrCreateVersionInfo().GetRowCount(options, row_group.count) < row_group.count) {
			return true;
		}
	}
	return false;
}

// Whether `alter`, the current statement, is followed by an UPDATE that DuckDB has generated.
bool HasGeneratedUpdate(ClientContext &context, const AlterInfo &alter) {
	if (!HasAlterType(alter, AlterTableType::ADD_COLUMN) || !GetActiveQuery(context)->HasNextStatement()) {
		return false;
	}
	// NULL is the placeholder for the default. The other generated statements add constraints.
	auto &column = alter.Cast<AddColumnInfo>().new_column;
	return column.HasDefaultValue() && column.DefaultValue().ToString() == "NULL";
}

} // namespace

bool ShouldWaitForBlockers(DuckTransaction &transaction, const AlterInfo &alter) {
	auto is_of_table =
	    alter.type == AlterType::SET_COLUMN_COMMENT || alter.GetCatalogType() == CatalogType::TABLE_ENTRY;
	return is_of_table && should_wait_before_alter(HasAlterType(alter, AlterTableType::RENAME_TABLE),
	                                               transaction.catalog_version >= TRANSACTION_ID_START);
}

bool IsDestructiveAlter(ClientContext &context, const AlterInfo &alter) {
	auto types = {AlterTableType::REMOVE_COLUMN, AlterTableType::ALTER_COLUMN_TYPE, AlterTableType::ADD_FIELD,
	              AlterTableType::REMOVE_FIELD, AlterTableType::RENAME_FIELD};
	return HasGeneratedUpdate(context, alter) ||
	       std::any_of(types.begin(), types.end(), [&](auto type) { return HasAlterType(alter, type); });
}

void PrepareSnapshot(ClientContext &context, DuckTransaction &transaction, const AlterInfo &alter) {
	if (!HasGeneratedUpdate(context, alter)) {
		return;
	}
	if (context.transaction.IsAutoCommit() && !transaction.ChangesMade()) {
		auto &manager = transaction.GetTransactionManager();
		lock_guard<mutex> guard(GetTransactionLock(manager));
		transaction.view.visibility_bound = VisibilityBound::Through(manager.GetLastCommit());
		return;
	}
	auto table = Catalog::GetEntry<TableCatalogEntry>(context, alter.GetQualifiedName(), OnEntryNotFound::RETURN_NULL);
	if (table && HasRowsAfterSnapshot(transaction, table->GetStorage())) {
		throw TransactionException("pailfs: another transaction has added rows to table \"%s\" since this one began, "
		                           "which would not get the default of the new column; repeat this transaction, or run "
		                           "the ALTER outside of one",
		                           table->name.GetIdentifierName());
	}
}

} // namespace pailfs
