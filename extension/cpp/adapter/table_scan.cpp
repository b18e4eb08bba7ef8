#include "adapter/table_scan.hpp"

#include "adapter/extension_state.hpp"
#include "common/cancellation.hpp"
#include "common/optional_values.hpp"
#include "common/stock_scan.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/execution/partition_info.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "reuse/equality_reader.hpp"
#include "tuning/lookup_prefetch.hpp"
#include "tuning/read_ahead.hpp"
#include "tuning/scan_prefetch.hpp"
#include "writer/index_builds.hpp"
#include "writer/scanned_tables.hpp"

namespace pailfs {
namespace {

// Wraps the global state of DuckDB's scan.
struct WrappedScan : GlobalTableFunctionState {
	WrappedScan(ClientContext &context, TableFunctionInitInput &input, bool is_drained)
	    : query(context.GetExecutor()), lookup(context, input), zones(context, input, IndexBuilds::InitializeScan),
	      prefetch(input, zones, is_drained),
	      equality(EqualityPlan::TryCreate(context, input, *zones.stock_state, is_drained,
		                                   *ExtensionState::Get(*context.db).build_credit)) {
		if (!equality || !equality->HasAllRowGroups()) {
			read_ahead.emplace(context, *zones.stock_state);
		}
	}

	idx_t MaxThreads() const override {
		auto thread_count = MinValue(zones.stock_state->MaxThreads(), zones.max_thread_count);
		return equality && !zones.ranges ? MinValue(thread_count, equality->GetThreadLimit()) : thread_count;
	}

	Executor &query;
	const LookupPrefetch lookup;
	ZoneScan zones;
	// Absent if DuckDB's scan will not run.
	std::optional<ReadAhead> read_ahead;
	ScanPrefetch prefetch;
	// If set, it reads the first row groups.
	unique_ptr<EqualityPlan> equality;
	// A scan that never waits for a block does not use `prefetch`.
	atomic<bool> has_blocked {false};
};

struct LocalScan : LocalTableFunctionState {
	LocalScan(ExecutionContext &context, Executor &query) : context(context), query(query) {
	}
	~LocalScan() override {
		// If the query has ended while this scan waited for a load, DuckDB runs the queued ones here.
		ScanCancellation cancellation(query);
		stock_state.reset();
	}

	ExecutionContext context;
	Executor &query;
	// Set if the scan has an equality plan.
	unique_ptr<EqualityReader> equality_reader;
	// With an equality plan, it is created when that has ended with a remainder, because it can claim a row group.
	unique_ptr<LocalTableFunctionState> stock_state;
};

GlobalTableFunctionState *GetStockState(const GlobalTableFunctionState *state) {
	return state->Cast<WrappedScan>().zones.stock_state.get();
}

template <bool IS_DRAINED>
unique_ptr<GlobalTableFunctionState> CreateScanState(ClientContext &context, TableFunctionInitInput &input) {
	RecordTableScan(context, input.bind_data->Cast<TableScanBindData>().table.GetStorage());
	ExtensionState::Get(*context.db).stored_indexes.PrepareScan(context, input);
	return make_uniq<WrappedScan>(context, input, IS_DRAINED);
}

void RunStockScan(ClientContext &context, TableFunctionInput &input, DataChunk &output) {
	auto &scan = input.global_state->Cast<WrappedScan>();
	scan.lookup.PrefetchRows(context, *scan.zones.stock_state);
	input.global_state = scan.zones.stock_state.get();
	GetStockScan().function(context, input, output);
	input.global_state = &scan;
	GetPresentValue(scan.read_ahead).StartLoads();
	if (input.async_result.GetResultType() == AsyncResultType::BLOCKED) {
		scan.has_blocked = true;
	}
	if (scan.has_blocked) {
		auto partition_info = OperatorPartitionInfo::BatchIndex();
		TableFunctionGetPartitionInput query(input.bind_data, input.local_state, scan.zones.stock_state.get(),
		                                     partition_info);
		scan.prefetch.PrefetchFrom(context, input.bind_data->Cast<TableScanBindData>(), input.local_state.get(),
		                           GetStockScan().get_partition_data(context, query).batch_index);
	}
}

void ScanTable(ClientContext &context, TableFunctionInput &input, DataChunk &output) {
	auto &scan = input.global_state->Cast<WrappedScan>();
	auto &local_scan = input.local_state->Cast<LocalScan>();
	ScanCancellation cancellation(local_scan.query);
	if (scan.zones.ranges && scan.zones.ranges->ReadChunk(&local_scan, output)) {
		return;
	}
	if (!local_scan.stock_state) {
		local_scan.equality_reader->ReadChunk(output);
		if (output.size() > 0 || !scan.equality->HasRemainder()) {
			return;
		}
		auto stock_input = scan.equality->input;
		local_scan.stock_state = GetStockScan().init_local(local_scan.context, stock_input, GetStockState(&scan));
	}
	input.local_state = local_scan.stock_state.get();
	RunStockScan(context, input, output);
	input.local_state = local_scan;
}

// Replaces every callback of the table scan that receives the global state.
void WrapScan(BoundTableFunction &function, bool is_drained) {
	function.init_global = is_drained ? CreateScanState<true> : CreateScanState<false>;
	function.function = ScanTable;
	function.init_local = [](ExecutionContext &context, TableFunctionInitInput &input,
	                         GlobalTableFunctionState *state) -> unique_ptr<LocalTableFunctionState> {
		auto &scan = state->Cast<WrappedScan>();
		auto local_scan = make_uniq<LocalScan>(context, scan.query);
		if (scan.equality) {
			local_scan->equality_reader = make_uniq<EqualityReader>(*scan.equality);
		} else {
			local_scan->stock_state = GetStockScan().init_local(context, input, GetStockState(state));
		}
		return std::move(local_scan);
	};
	function.table_scan_progress = [](ClientContext &context, const FunctionData *bind_data,
	                                  const GlobalTableFunctionState *state) {
		return GetStockScan().table_scan_progress(context, bind_data, GetStockState(state));
	};
	function.get_partition_data = [](ClientContext &context, TableFunctionGetPartitionInput &input) {
		auto stock_input = input;
		stock_input.global_state = GetStockState(input.global_state.get());
		auto &local_scan = input.local_state->Cast<LocalScan>();
		if (!local_scan.stock_state) {
			return OperatorPartitionData(local_scan.equality_reader->GetBatchIndex());
		}
		stock_input.local_state = local_scan.stock_state.get();
		return GetStockScan().get_partition_data(context, stock_input);
	};
	function.get_metrics = [](TableFunctionGetMetricsInput &input) {
		auto stock_input = input;
		stock_input.global_state = GetStockState(input.global_state.get());
		auto &local_scan = input.local_state->Cast<LocalScan>();
		stock_input.local_state = local_scan.stock_state.get();
		if (stock_input.local_state) {
			GetStockScan().get_metrics(stock_input);
		}
		if (local_scan.equality_reader) {
			local_scan.equality_reader->AddMetrics(input.operator_metrics);
		}
		if (auto &ranges = input.global_state->Cast<WrappedScan>().zones.ranges) {
			input.operator_metrics.rows_scanned += ranges->CountScannedRows(input.local_state.get());
		}
	};
}

// In the static extension, the copy of a scan has this function of the host's DuckDB.
atomic<table_function_t> host_scan_function;

bool IsStockScan(const BoundTableFunction &scan) {
	return scan.function && (scan.function == GetStockScan().function || scan.function == host_scan_function);
}

// `is_drained` says whether the parent reads all rows of `plan`.
void WrapScans(LogicalOperator &plan, bool is_drained) {
	switch (plan.type) {
	case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
	case LogicalOperatorType::LOGICAL_ORDER_BY:
	case LogicalOperatorType::LOGICAL_CREATE_TABLE:
	case LogicalOperatorType::LOGICAL_INSERT:
	case LogicalOperatorType::LOGICAL_UPDATE:
	case LogicalOperatorType::LOGICAL_DELETE:
	case LogicalOperatorType::LOGICAL_COPY_TO_FILE:
		is_drained = true;
		break;
	case LogicalOperatorType::LOGICAL_LIMIT:
	case LogicalOperatorType::LOGICAL_TOP_N:
		is_drained = false;
		break;
	case LogicalOperatorType::LOGICAL_GET:
		if (auto &scan = plan.Cast<LogicalGet>();
		    IsStockScan(scan.function) && HasPailfsStorage(scan.GetTable()->ParentCatalog().GetAttached())) {
			WrapScan(scan.function, is_drained);
		}
		break;
	default:
		break;
	}
	for (auto &child : plan.children) {
		WrapScans(*child, is_drained);
	}
}

} // namespace

void RecordHostScan(const TableFunction &scan) {
	host_scan_function = scan.function;
}

void WrapTableScans(LogicalOperator &plan) {
	WrapScans(plan, false);
}

} // namespace pailfs
