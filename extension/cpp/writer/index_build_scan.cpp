#include "writer/index_build_scan.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "duckdb/transaction/update_info.hpp"

namespace pailfs {
namespace {

bool HasUpdated(DuckTransaction &transaction, DataTable &table) {
	bool has_updated = false;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		auto update = reinterpret_cast<UpdateInfo *>(payload);
		has_updated |= type == UndoFlags::UPDATE_TUPLE &&
		               update->table->GetStorage().GetDataTableInfo() == table.GetDataTableInfo();
	});
	return has_updated;
}

ScanOptions CreateScanOptions(DuckTransaction &creator, DataTable &table) {
	auto last_commit = creator.GetTransactionManager().GetLastCommit();
	// Without the id of `creator`, the scan returns the rows that it has deleted. Its commit removes their keys.
	ScanOptions options(TransactionData(MAX_TRANSACTION_ID, VisibilityBound::Through(last_commit)));
	// An update in place changes no index. That of another transaction fails its commit, in CheckUpdatedColumns.
	options.update_type = HasUpdated(creator, table) ? UpdateScanType::DISALLOW_UPDATES : UpdateScanType::STANDARD;
	return options;
}

struct GlobalScan : GlobalTableFunctionState {
	GlobalScan(ClientContext &context, DataTable &table)
	    : row_groups(table.GetRowGroupCollection()), max_threads(table.MaxThreads(context)),
	      options(CreateScanOptions(DuckTransaction::Get(context, table.db), table)) {
		row_groups->InitializeParallelScan(state);
	}
	idx_t MaxThreads() const override {
		return max_threads;
	}

	const shared_ptr<RowGroupCollection> row_groups;
	const idx_t max_threads;
	const ScanOptions options;
	ParallelCollectionScanState state;
	atomic<idx_t> scanned_row_count {0};
};

struct LocalScan : LocalTableFunctionState {
	TableScanState state;
};

unique_ptr<GlobalTableFunctionState> CreateGlobalScan(ClientContext &context, TableFunctionInitInput &input) {
	return make_uniq<GlobalScan>(context, input.bind_data->Cast<TableScanBindData>().table.GetStorage());
}

unique_ptr<LocalTableFunctionState> CreateLocalScan(ExecutionContext &context, TableFunctionInitInput &input,
                                                    GlobalTableFunctionState *) {
	vector<StorageIndex> columns;
	for (auto &column : input.column_indexes) {
		columns.push_back(input.bind_data->Cast<TableScanBindData>().table.GetStorageIndex(column));
	}
	auto scan = make_uniq<LocalScan>();
	scan->state.Initialize(std::move(columns), context.client);
	return std::move(scan);
}

void ScanRows(ClientContext &context, TableFunctionInput &input, DataChunk &output) {
	auto &scan = input.global_state->Cast<GlobalScan>();
	auto &state = input.local_state->Cast<LocalScan>().state.table_state;
	while (!state.Scan(scan.options, output) &&
	       scan.row_groups->NextParallelScan(context, scan.state, state).IsValid()) {
		context.InterruptCheck();
	}
	scan.scanned_row_count += output.size();
}

// The total includes deleted rows, so the percentage can end below 100.
double GetScanPercentage(ClientContext &, const FunctionData *, const GlobalTableFunctionState *state) {
	auto &scan = state->Cast<GlobalScan>();
	return 100 * static_cast<double>(scan.scanned_row_count) /
	       static_cast<double>(MaxValue<idx_t>(scan.row_groups->GetTotalRows(), 1));
}

} // namespace

void ScanLastCommit(LogicalGet &scan) {
	auto &function = scan.function;
	function.init_global = CreateGlobalScan;
	function.init_local = CreateLocalScan;
	function.function = ScanRows;
	function.table_scan_progress = GetScanPercentage;
	// These would receive the states above.
	function.get_partition_data = nullptr;
	function.get_metrics = nullptr;
}

} // namespace pailfs
