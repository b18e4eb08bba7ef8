#include "read_ahead.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "file_system.hpp"

namespace pailfs {
namespace {

// Each of these threads has one read in flight.
constexpr idx_t ASYNC_THREAD_COUNT = 256;
// A depth counts row groups. A scan that ends early, as under a LIMIT, has read this many in vain.
constexpr idx_t MIN_DEFAULT_DEPTH = 64;
constexpr idx_t DEFAULT_DEPTH_PER_THREAD = 4;
constexpr idx_t FULL_SCAN_DEPTH = 256;
// The uncompressed columns that a full scan reads ahead fit into this part of `memory_limit`.
constexpr idx_t FULL_SCAN_MEMORY_DIVISOR = 4;
// A fixed depth ignores `memory_limit`, so a smaller instance keeps the automatic one.
constexpr idx_t FIXED_DEPTH_MIN_MEMORY_BYTES = idx_t(2) << 30;
constexpr int64_t AUTOMATIC_DEPTH = -1;
constexpr idx_t DEPTH_INDEX = ReadAheadDepthSetting::SettingIndex;

// Owns the connection's `read_ahead_depth` from the optimization of a statement until its end.
class StatementDepth : public ClientContextState {
public:
	static StatementDepth &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<StatementDepth>("pailfs_read_ahead");
	}
	void SetDepth(ClientContext &context, int64_t depth) {
		context.config.user_settings.SetUserSetting(DEPTH_INDEX, Value::BIGINT(depth));
		is_set = true;
	}
	void ClearDepth(ClientContext &context) {
		if (std::exchange(is_set, false)) {
			context.config.user_settings.ClearSetting(DEPTH_INDEX);
		}
	}
	// A plan can be optimized outside a statement, and so without its end.
	void StatementBegin(ClientContext &context) override {
		ClearDepth(context);
	}
	void StatementEnd(ClientContext &context) override {
		ClearDepth(context);
	}

private:
	bool is_set = false;
};

// Returns an upper bound on the scanned bytes of a row, unless a column has none.
optional_idx EstimateRowBytes(ClientContext &context, LogicalGet &scan, DuckTableEntry &table) {
	idx_t row_bytes = 1;
	for (auto &column : scan.GetColumnIds()) {
		if (column.IsVirtualColumn()) {
			continue;
		}
		auto type = table.GetColumn(column.ToLogical()).Type().InternalType();
		if (TypeIsConstantSize(type)) {
			row_bytes += GetTypeIdSize(type);
			continue;
		}
		auto statistics = type == PhysicalType::VARCHAR ? table.GetStatistics(context, column.GetPrimaryIndex()) : nullptr;
		if (!statistics || statistics->GetStatsType() != StatisticsType::STRING_STATS ||
		    !StringStats::HasMaxStringLength(*statistics)) {
			return {};
		}
		row_bytes += sizeof(uint32_t) + StringStats::MaxStringLength(*statistics);
	}
	return row_bytes;
}

idx_t FindFullScanDepth(ClientContext &context, LogicalGet &scan) {
	auto table = scan.GetTable();
	if (!table || !table->IsDuckTable() || !HasPailfsStorage(table->ParentCatalog().GetAttached())) {
		return 0;
	}
	auto row_bytes = EstimateRowBytes(context, scan, table->Cast<DuckTableEntry>());
	if (!row_bytes.IsValid()) {
		return 0;
	}
	auto budget_bytes = BufferManager::GetBufferManager(context).GetMaxMemory() / FULL_SCAN_MEMORY_DIVISOR;
	return MinValue(FULL_SCAN_DEPTH, budget_bytes / row_bytes.GetIndex() / table->GetStorage().GetRowGroupSize());
}

// Adds the largest depth that suits each scan of a table or of files. `is_drained`: the parent reads all rows of `plan`.
void CollectDepths(ClientContext &context, LogicalOperator &plan, bool is_drained, vector<idx_t> &depths) {
	switch (plan.type) {
	case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
	case LogicalOperatorType::LOGICAL_ORDER_BY:
	case LogicalOperatorType::LOGICAL_CREATE_TABLE:
	case LogicalOperatorType::LOGICAL_INSERT:
	case LogicalOperatorType::LOGICAL_COPY_TO_FILE:
		is_drained = true;
		break;
	case LogicalOperatorType::LOGICAL_LIMIT:
	case LogicalOperatorType::LOGICAL_TOP_N:
		is_drained = false;
		break;
	case LogicalOperatorType::LOGICAL_GET:
		if (auto &scan = plan.Cast<LogicalGet>(); scan.GetTable() || scan.function.get_multi_file_reader) {
			depths.push_back(is_drained ? FindFullScanDepth(context, scan) : 0);
		}
		break;
	default:
		break;
	}
	for (auto &child : plan.children) {
		CollectDepths(context, *child, is_drained, depths);
	}
}

} // namespace

void SetReadAheadDefaults(DatabaseInstance &instance) {
	auto &config = instance.config;
	auto &state = InstanceState::Get(instance);
	lock_guard<mutex> guard(state.lock);
	if (config.options.async_threads == DBConfig::GetSystemMaxAsyncThreads(*config.file_system)) {
		AsyncThreadsSetting::SetGlobal(&instance, config, Value::UBIGINT(ASYNC_THREAD_COUNT));
	}
	if (!config.user_settings.IsSet(DEPTH_INDEX) && config.options.maximum_memory >= FIXED_DEPTH_MIN_MEMORY_BYTES) {
		auto depth = MaxValue(MIN_DEFAULT_DEPTH, DEFAULT_DEPTH_PER_THREAD * config.options.maximum_threads);
		state.default_read_ahead_depth = depth;
		config.user_settings.SetUserSetting(DEPTH_INDEX, Value::BIGINT(NumericCast<int64_t>(depth)));
	}
}

void AdaptReadAheadDepth(ClientContext &context, LogicalOperator &plan) {
	auto default_depth = InstanceState::Get(*context.db).default_read_ahead_depth.load();
	if (default_depth == 0) {
		return;
	}
	auto &statement = StatementDepth::Get(context);
	statement.ClearDepth(context);
	if (context.config.user_settings.IsSet(DEPTH_INDEX) ||
	    Settings::Get<ReadAheadDepthSetting>(context) != NumericCast<int64_t>(default_depth)) {
		return;
	}
	if (BufferManager::GetBufferManager(context).GetMaxMemory() < FIXED_DEPTH_MIN_MEMORY_BYTES) {
		statement.SetDepth(context, AUTOMATIC_DEPTH);
		return;
	}
	vector<idx_t> depths;
	CollectDepths(context, plan, false, depths);
	auto depth = std::min_element(depths.begin(), depths.end());
	if (depth != depths.end() && *depth > default_depth) {
		statement.SetDepth(context, NumericCast<int64_t>(*depth));
	}
}

} // namespace pailfs
