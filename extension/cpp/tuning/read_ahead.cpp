#include "tuning/read_ahead.hpp"

#include "adapter/replica_pool.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"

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
// The cache is sampled in this many row groups, if a table has at least twice as many.
constexpr idx_t SAMPLE_COUNT = 8;
constexpr idx_t FIRST_BLOCK_OFFSET = 3 * Storage::FILE_HEADER_SIZE;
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
		auto statistics =
		    type == PhysicalType::VARCHAR ? table.GetStatistics(context, column.GetPrimaryIndex()) : nullptr;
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

bool IsLargeTable(DataTable &storage) {
	return storage.GetTotalRows() >= 2 * SAMPLE_COUNT * storage.GetRowGroupSize();
}

// Whether a sample of the scanned blocks of a large table is in DuckDB's memory or in the daemon's cache.
bool IsScanCached(LogicalGet &scan) {
	auto &table = *scan.GetTable();
	auto &database = table.ParentCatalog().GetAttached();
	// A writer's checkpoint could replace the segments meanwhile.
	if (!ReplicaPool::FindReplicaCatalog(database)) {
		return false;
	}
	auto row_groups = table.GetStorage().GetRowGroupCollection()->GetRowGroups();
	auto last_index = row_groups->GetSegmentByIndex(-1)->GetIndex();
	vector<uint64_t> offsets;
	for (idx_t sample = 0; sample < SAMPLE_COUNT; sample++) {
		auto index = NumericCast<int64_t>(last_index * sample / (SAMPLE_COUNT - 1));
		auto &row_group = row_groups->GetSegmentByIndex(index)->GetNode();
		for (auto &column : scan.GetColumnIds()) {
			if (column.IsVirtualColumn()) {
				continue;
			}
			auto &data = row_group.GetRawColumnData(table.GetColumn(column.ToLogical()).StorageOid());
			auto segment = data.GetSegmentTree().GetRootSegment();
			auto block = segment ? segment->GetNode().GetBlockHandle() : nullptr;
			if (block && block->BlockId() < MAXIMUM_BLOCK &&
			    block->GetMemory().GetState() != BlockState::BLOCK_LOADED) {
				offsets.push_back(FIRST_BLOCK_OFFSET +
				                  NumericCast<idx_t>(block->BlockId()) * block->GetBlockAllocSize());
			}
		}
	}
	return offsets.empty() || IsCached(database, offsets);
}

struct PlannedScans {
	// The largest depth that suits all scans of tables and files, or 0.
	idx_t max_depth = FULL_SCAN_DEPTH;
	vector<reference<LogicalGet>> large_scans;
};

// `is_drained` says whether the parent reads all rows of `plan`.
void CollectScans(ClientContext &context, LogicalOperator &plan, bool is_drained, PlannedScans &scans) {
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
			auto depth = is_drained ? FindFullScanDepth(context, scan) : 0;
			scans.max_depth = MinValue(scans.max_depth, depth);
			if (depth > 0 && IsLargeTable(scan.GetTable()->GetStorage())) {
				scans.large_scans.emplace_back(scan);
			}
		}
		break;
	default:
		break;
	}
	for (auto &child : plan.children) {
		CollectScans(context, *child, is_drained, scans);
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
	PlannedScans scans;
	CollectScans(context, plan, false, scans);
	if (scans.large_scans.empty() || scans.max_depth == 0) {
		return;
	}
	// From the cache, the automatic depth is the fastest.
	auto is_cached = std::all_of(scans.large_scans.begin(), scans.large_scans.end(), IsScanCached);
	statement.SetDepth(context,
	                   is_cached ? AUTOMATIC_DEPTH : NumericCast<int64_t>(MaxValue(scans.max_depth, default_depth)));
}

} // namespace pailfs
