#include "patches/deleted_values.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/execution/operator/schema/physical_alter.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/operator_expression.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression_binder/alter_binder.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {
namespace {

// Evaluates the expression of an ALTER TYPE, and discards the values.
class TrialConversion {
public:
	TrialConversion(ClientContext &context, TableCatalogEntry &table)
	    : context(context), table(table), transaction(DuckTransaction::Get(context, table.catalog)),
	      local_rows(transaction.GetLocalStorage().GetStorage(table.GetStorage())) {
	}

	bool HasDeletedRows() {
		auto row_groups = table.GetStorage().GetRowGroupCollection()->GetRowGroups();
		for (auto &row_group : row_groups->Segments()) {
			if (row_group.GetVisibleRowCount(GetLatestView()) < row_group.count) {
				return true;
			}
		}
		return local_rows && local_rows->deleted_rows > 0;
	}

	// Throws if `parsed` fails for a row that this or a later transaction can see.
	bool FailsOnlyForDeletedRows(unique_ptr<ParsedExpression> parsed) {
		auto binder = Binder::CreateBinder(context);
		expression = AlterBinder(*binder, context, table, used_columns, LogicalType::INVALID).Bind(parsed);
		// TRY refuses a volatile expression.
		if (used_columns.empty() || expression->IsVolatile()) {
			return false;
		}
		try {
			ScanOptions all_rows(GetLatestView());
			all_rows.delete_type = DeletedScanType::INCLUDE_ALL_DELETED;
			ConvertRows(all_rows);
			return false;
		} catch (std::exception &exception) {
			if (!Exception::IsExecutionError(ErrorData(exception).Type())) {
				throw;
			}
		}
		ConvertRows(GetLatestView());
		if (!transaction.view.Sees(transaction.GetTransactionManager().GetLastCommit())) {
			ConvertRows(TransactionData(transaction));
		}
		return true;
	}

private:
	TransactionData GetLatestView() {
		return {transaction.GetTransactionId(),
		        VisibilityBound::Through(transaction.GetTransactionManager().GetLastCommit())};
	}

	void ConvertRows(const ScanOptions &options) {
		ConvertCollection(*table.GetStorage().GetRowGroupCollection(), options);
		if (local_rows) {
			ConvertCollection(local_rows->GetCollection(), options);
		}
	}

	void ConvertCollection(RowGroupCollection &collection, const ScanOptions &options) {
		vector<StorageIndex> columns;
		vector<LogicalType> types;
		for (auto column : used_columns) {
			columns.emplace_back(table.GetColumn(column).StorageOid());
			types.push_back(table.GetColumn(column).Type());
		}
		DataChunk rows, values;
		rows.Initialize(context, types);
		values.Initialize(context, {expression->GetReturnType()});
		ExpressionExecutor executor(context, *expression);
		TableScanState state;
		state.Initialize(columns, context);
		collection.InitializeScan(context, state.table_state, columns, nullptr);
		for (; state.table_state.Scan(options, rows); rows.Reset()) {
			context.InterruptCheck();
			values.Reset();
			executor.Execute(rows, values);
		}
	}

	ClientContext &context;
	TableCatalogEntry &table;
	DuckTransaction &transaction;
	optional_ptr<LocalTableStorage> local_rows;
	vector<LogicalIndex> used_columns;
	unique_ptr<Expression> expression;
};

// Returns the expression of `change`, with the cast that DuckDB would add to it.
unique_ptr<ParsedExpression> CreateConversion(ClientContext &context, TableCatalogEntry &table,
                                              const ChangeColumnTypeInfo &change) {
	auto type = change.target_type;
	if (type == LogicalType::UNKNOWN) {
		return change.expression->Copy();
	}
	auto binder = Binder::CreateBinder(context);
	binder->SetSearchPath(table.catalog, table.schema.GetSchemaPath());
	binder->BindLogicalType(type);
	// A parsed cast would look a type's alias up again.
	if (!TypeExpression::CanRepresent(type) ||
	    TypeVisitor::Contains(type, [](auto &part) { return part.HasAlias(); })) {
		return change.expression->Copy();
	}
	return make_uniq<CastExpression>(type, change.expression->Copy());
}

struct PhysicalTypeChange : PhysicalAlter {
	using PhysicalAlter::PhysicalAlter;

	SourceResultType GetDataInternal(ExecutionContext &execution, DataChunk &, OperatorSourceInput &) const override {
		auto &context = execution.client;
		auto change = unique_ptr_cast<AlterInfo, ChangeColumnTypeInfo>(info->Copy());
		EntryLookupInfo lookup(CatalogType::TABLE_ENTRY, info->GetQualifiedName());
		auto entry = Catalog::GetEntry(context, lookup, OnEntryNotFound::RETURN_NULL);
		if (entry && entry->type == CatalogType::TABLE_ENTRY) {
			IgnoreDeletedRows(context, entry->Cast<TableCatalogEntry>(), *change);
		}
		Catalog::GetCatalog(context, info->GetQualifiedName().Catalog()).Alter(context, *change);
		return SourceResultType::FINISHED;
	}

	static void IgnoreDeletedRows(ClientContext &context, TableCatalogEntry &table, ChangeColumnTypeInfo &change) {
		TrialConversion trial(context, table);
		if (change.column_path.size() > 1 || !trial.HasDeletedRows()) {
			return;
		}
		auto conversion = CreateConversion(context, table, change);
		if (trial.FailsOnlyForDeletedRows(conversion->Copy())) {
			change.expression = make_uniq<OperatorExpression>(ExpressionType::OPERATOR_TRY, std::move(conversion));
		}
	}
};

} // namespace

PhysicalOperator &ReplaceTypeChange(PhysicalPlanGenerator &planner, PhysicalOperator &change) {
	auto info = change.type == PhysicalOperatorType::ALTER ? change.Cast<PhysicalAlter>().info.get() : nullptr;
	if (!info || info->type != AlterType::ALTER_TABLE ||
	    info->Cast<AlterTableInfo>().alter_table_type != AlterTableType::ALTER_COLUMN_TYPE) {
		return change;
	}
	return planner.Make<PhysicalTypeChange>(std::move(change.Cast<PhysicalAlter>().info), change.estimated_cardinality);
}

} // namespace pailfs
