#include "workarounds/alter_preparation.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/parser/statement/execute_statement.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_version_manager.hpp"
#include "private_members.hpp"

#include <thread>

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

struct StatementState : ClientContextState {
	static StatementState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<StatementState>("pailfs_statement_type");
	}
	void QueryEnd() override {
		writing_thread = std::thread::id();
	}
	// The thread that binds the statement, if that writes. A pause must not block a thread of DuckDB's pool.
	atomic<std::thread::id> writing_thread {std::thread::id()};
};

bool IsWrite(ClientContext &context, SQLStatement &statement) {
	if (statement.type == StatementType::EXECUTE_STATEMENT) {
		auto &statements = ClientData::Get(context).prepared_statements;
		auto prepared = statements.find(statement.Cast<ExecuteStatement>().name);
		return prepared != statements.end() && !prepared->second->properties.IsReadOnly();
	}
	auto types = {StatementType::INSERT_STATEMENT,     StatementType::UPDATE_STATEMENT, StatementType::DELETE_STATEMENT,
	              StatementType::MERGE_INTO_STATEMENT, StatementType::COPY_STATEMENT,   StatementType::CREATE_STATEMENT,
	              StatementType::ALTER_STATEMENT,      StatementType::DROP_STATEMENT};
	return std::find(types.begin(), types.end(), statement.type) != types.end();
}

} // namespace

void RecordStatementType(ClientContext &context, SQLStatement &statement) {
	StatementState::Get(context).writing_thread =
	    IsWrite(context, statement) ? std::this_thread::get_id() : std::thread::id();
}

bool IsRunningWrite(ClientContext &context) {
	return StatementState::Get(context).writing_thread.load() == std::this_thread::get_id();
}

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
