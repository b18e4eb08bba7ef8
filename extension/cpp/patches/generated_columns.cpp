#include "patches/generated_columns.hpp"

#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_binder/check_binder.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {
namespace {

// A fetch decodes a compressed segment again for each row, which takes about as long as a scan of this many.
constexpr idx_t SCANNED_ROWS_PER_FETCH = 64;

// Returns null if the session lacks a function of `column`, which it then cannot read for any value.
unique_ptr<Expression> TryBindColumn(ClientContext &context, TableCatalogEntry &table, const ColumnDefinition &column,
                                     physical_index_set_t &used_columns) {
	auto binder = Binder::CreateBinder(context);
	CheckBinder column_binder(*binder, context, table.name, table.GetColumns(), used_columns);
	column_binder.target_type = column.Type();
	auto expression = column.GeneratedExpression().Copy();
	try {
		return column_binder.Bind(expression);
	} catch (std::exception &exception) {
		if (Exception::InvalidatesTransaction(ErrorData(exception).Type())) {
			throw;
		}
		return nullptr;
	}
}

} // namespace

GeneratedColumnCheck::GeneratedColumnCheck(ClientContext &context, const PhysicalUpdate &update) : update(update) {
	physical_index_set_t other_columns;
	for (auto &column : update.tableref.GetColumns().Logical()) {
		physical_index_set_t used_columns;
		auto expression = column.Generated() ? TryBindColumn(context, update.tableref, column, used_columns) : nullptr;
		idx_t updated_count = 0;
		for (auto index = update.columns.begin(); expression && index != update.columns.end(); ++index) {
			updated_count += used_columns.erase(*index);
		}
		if (updated_count > 0 && expression->CanThrow()) {
			generated_columns.push_back({column, std::move(expression)});
			other_columns.insert(used_columns.begin(), used_columns.end());
		}
	}
	for (auto column : other_columns) {
		fetched_columns.emplace_back(column.index);
		fetched_types.push_back(update.tableref.GetColumns().GetColumn(column).Type());
	}
}

void GeneratedColumnCheck::CheckRows(ClientContext &context, DataChunk &input) const {
	if (!generated_columns.empty()) {
		CheckRowsOfCollection(context, input, false);
		CheckRowsOfCollection(context, input, true);
	}
}

void GeneratedColumnCheck::CheckRowsOfCollection(ClientContext &context, DataChunk &input, bool is_local) const {
	SelectionVector selection(input.size());
	idx_t row_count = 0;
	for (auto entry : input.data.back().Values<row_t>()) {
		if ((entry.GetValue() >= MAX_ROW_ID) == is_local) {
			selection.set_index(row_count++, entry.GetIndex());
		}
	}
	if (row_count == 0) {
		return;
	}
	DataChunk selected_rows, fetched_values, table_rows;
	if (!fetched_columns.empty()) {
		fetched_values.Initialize(context, fetched_types);
		if (!TryScanRows(context, input.data.back(), selection, row_count, fetched_values)) {
			Vector row_ids(input.data.back(), selection, row_count);
			row_ids.Flatten();
			// Another part of the statement can have deleted a row.
			ColumnFetchState fetch_state;
			fetch_state.fetch_type = FetchType::FORCE_FETCH;
			update.table.Fetch(DuckTransaction::Get(context, update.table.db), fetched_values, fetched_columns, row_ids,
			                   row_count, fetch_state);
		}
	}
	selected_rows.InitializeEmpty(input.GetTypes());
	selected_rows.Slice(input, selection, row_count);
	table_rows.InitializeEmpty(update.table.GetTypes());
	for (idx_t index = 0; index < fetched_columns.size(); index++) {
		table_rows.data[fetched_columns[index].GetPrimaryIndex()].Reference(fetched_values.data[index]);
	}
	for (idx_t index = 0; index < update.columns.size(); index++) {
		auto input_index = update.expressions[index]->Cast<BoundReferenceExpression>().Index();
		table_rows.data[update.columns[index].index].Reference(selected_rows.data[input_index]);
	}
	table_rows.SetChildCardinality(row_count);
	EvaluateColumns(context, table_rows);
}

bool GeneratedColumnCheck::TryScanRows(ClientContext &context, Vector &row_ids, SelectionVector &selection,
                                       idx_t row_count, DataChunk &values) const {
	// Each row's id, and its index in `row_ids`.
	vector<pair<row_t, idx_t>> rows;
	auto ids = row_ids.Values<row_t>();
	for (idx_t index = 0; index < row_count; index++) {
		rows.emplace_back(ids[selection.get_index(index)].GetValue(), selection.get_index(index));
	}
	std::sort(rows.begin(), rows.end());
	auto start_row = NumericCast<idx_t>(rows.front().first), end_row = NumericCast<idx_t>(rows.back().first) + 1;
	if (MaxValue<idx_t>(end_row - start_row, STANDARD_VECTOR_SIZE) > row_count * SCANNED_ROWS_PER_FETCH) {
		return false;
	}
	auto &transaction = DuckTransaction::Get(context, update.table.db);
	auto &collection = rows[0].first >= MAX_ROW_ID
	                       ? transaction.GetLocalStorage().GetStorage(update.table)->GetCollection()
	                       : *update.table.GetRowGroupCollection();
	auto columns = fetched_columns;
	auto types = fetched_types;
	columns.emplace_back(COLUMN_IDENTIFIER_ROW_ID);
	types.emplace_back(LogicalType::ROW_TYPE);
	DataChunk scanned_rows;
	scanned_rows.Initialize(context, types);
	TableScanState state;
	state.Initialize(columns, context);
	collection.InitializeScanWithOffset(context, state.table_state, columns, start_row, end_row);
	ScanOptions options {TransactionData(transaction)};
	options.delete_type = DeletedScanType::INCLUDE_ALL_DELETED;
	idx_t found_count = 0;
	for (; found_count < row_count && state.table_state.Scan(options, scanned_rows); scanned_rows.Reset()) {
		SelectionVector matches(scanned_rows.size());
		idx_t match_count = 0;
		for (auto entry : scanned_rows.data.back().Values<row_t>()) {
			if (found_count < row_count && entry.GetValue() == rows[found_count].first) {
				matches.set_index(match_count++, entry.GetIndex());
				found_count++;
			}
		}
		DataChunk matched_values;
		matched_values.InitializeEmpty(fetched_types);
		for (idx_t index = 0; index < fetched_types.size(); index++) {
			matched_values.data[index].Slice(scanned_rows.data[index], matches, match_count);
		}
		matched_values.SetChildCardinality(match_count);
		values.Append(matched_values);
	}
	for (idx_t index = 0; index < row_count; index++) {
		selection.set_index(index, rows[index].second);
	}
	if (found_count < row_count) {
		values.Reset();
	}
	return found_count == row_count;
}

void GeneratedColumnCheck::EvaluateColumns(ClientContext &context, DataChunk &table_rows) const {
	for (auto &[column, expression] : generated_columns) {
		Vector values(column.Type());
		try {
			ExpressionExecutor(context, *expression).ExecuteExpression(table_rows, values);
		} catch (std::exception &exception) {
			ErrorData error(exception);
			if (!Exception::IsExecutionError(error.Type())) {
				throw;
			}
			throw ConstraintException("Incorrect value for generated column %s of table %s: %s", column.Name(),
			                          update.tableref.name, error.RawMessage());
		}
	}
}

} // namespace pailfs
