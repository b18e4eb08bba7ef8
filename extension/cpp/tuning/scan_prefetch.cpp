#include "tuning/scan_prefetch.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "tuning/missing_blocks.hpp"
#include "tuning/row_blocks.hpp"

namespace pailfs {
namespace {

bool IsString(const LogicalType &type) {
	return type.InternalType() == PhysicalType::VARCHAR;
}

} // namespace

MissingBlocks ListScanBlocks(ClientContext &context, TransactionData transaction,
                             const ParallelCollectionScanState &row_groups, TableScanState &scan,
                             SegmentNode<RowGroup> &node) {
	auto &state = scan.table_state;
	auto &row_group = node.GetNode();
	auto end_row = MinValue<idx_t>(node.GetRowStart() + row_group.count, row_groups.max_row);
	PrefetchState prefetch;
	MissingBlocks blocks;
	if (RowGroupCollection::InitializeScanInRowGroup(context, state, *row_groups.collection, node, 0, end_row) &&
	    row_group.PrepareScan(ScanOptions(transaction), state)) {
		auto row_count = row_group.PrefetchRowCount(state);
		auto start_row = state.vector_index * STANDARD_VECTOR_SIZE;
		for (idx_t index = 0; index < state.GetColumnIds().size(); index++) {
			auto &path = state.GetColumnIds()[index];
			auto &column = row_group.GetRawColumnData(path);
			column.InitializePrefetch(prefetch, state.column_scans[index], row_count);
			// DuckDB's own list omits the pages of a ZSTD segment.
			if (row_count > 0 && TypeVisitor::Contains(column.type, IsString)) {
				ListRangeBlocks(column, path, {start_row, start_row + row_count}, blocks);
			}
		}
	}
	state.ReleasePins();
	for (auto &block : prefetch.blocks) {
		blocks.AddBlock(block);
	}
	return blocks;
}

// Visits the row groups in the order of a scan, with its filters, and reads no data.
class RowGroupCursor {
public:
	RowGroupCursor(ClientContext &context, const TableScanBindData &bind_data, const vector<ColumnIndex> &columns,
	               optional_ptr<TableFilterSet> filters, const ZoneScan &zones)
	    : context(context), transaction(DuckTransaction::Get(context, bind_data.table.ParentCatalog())) {
		auto &collection = *bind_data.table.GetStorage().GetRowGroupCollection();
		if (bind_data.order_options && !zones.row_groups) {
			order.reorderer = make_uniq<RowGroupReorderer>(*bind_data.order_options, transaction);
		}
		order.partitions_to_scan = bind_data.partitions_to_scan.get();
		collection.InitializeParallelScan(order);
		if (zones.row_groups) {
			order.row_groups = zones.row_groups;
			order.AssignRowGroup(zones.row_groups->GetRootSegment());
		}
		vector<StorageIndex> storage_indexes;
		storage_indexes.reserve(columns.size());
		for (auto &column : columns) {
			storage_indexes.push_back(bind_data.table.GetStorageIndex(column));
		}
		scan.Initialize(std::move(storage_indexes), context, filters);
		scan.table_state.row_groups = order.row_groups;
	}

	// Returns the next row group that has rows, or null. It has the batch index that `order` then has.
	optional_ptr<SegmentNode<RowGroup>> GetNextRowGroup() {
		while (auto node = order.current_row_group) {
			order.AssignRowGroup(order.GetNextRowGroup(*order.row_groups, *node));
			if (node->GetNode().count > 0) {
				order.batch_index++;
				return node;
			}
		}
		return nullptr;
	}

	idx_t GetBatchIndex() const {
		return order.batch_index;
	}

	MissingBlocks ListMissingBlocks(SegmentNode<RowGroup> &node) {
		return ListScanBlocks(context, transaction, order, scan, node);
	}

private:
	ClientContext &context;
	TransactionData transaction;
	ParallelCollectionScanState order;
	TableScanState scan;
};

ScanPrefetch::ScanPrefetch(const TableFunctionInitInput &input, const ZoneScan &zones, bool is_drained)
    : zones(zones), columns(input.column_indexes), filters(input.filters), is_drained(is_drained) {
}

ScanPrefetch::~ScanPrefetch() = default;

void ScanPrefetch::PrefetchFrom(ClientContext &context, const TableScanBindData &bind_data,
                                const LocalTableFunctionState *local_state, idx_t batch_index) {
	unique_lock<mutex> guard(lock, std::try_to_lock);
	if (!guard) {
		return;
	}
	if (!window) {
		auto &table = bind_data.table;
		auto block_bytes = table.GetStorage().GetRowGroupCollection()->GetBlockManager().GetBlockAllocSize();
		auto directory = GetDirectory(table.ParentCatalog().GetAttached());
		window = (*directory)->create_scan_window(block_bytes, is_drained, bind_data.order_options != nullptr);
	}
	auto &scan_window = **window;
	auto needs_row_groups = scan_window.record_position(batch_index);
	if (auto previous = std::exchange(batch_indexes[local_state], batch_index); previous != batch_index) {
		auto &pool = BufferManager::GetBufferManager(context);
		scanned_blocks.FinishRowGroup(previous,
		                              scan_window.should_unload_blocks(pool.GetUsedMemory(), pool.GetMaxMemory()));
	}
	if (!needs_row_groups) {
		return;
	}
	if (!cursor) {
		cursor = make_uniq<RowGroupCursor>(context, bind_data, columns, filters, zones);
	}
	while (scan_window.has_capacity(cursor->GetBatchIndex())) {
		auto node = cursor->GetNextRowGroup();
		if (!node) {
			break;
		}
		if (cursor->GetBatchIndex() >= batch_index) {
			auto missing = cursor->ListMissingBlocks(*node);
			scanned_blocks.AddRowGroup(cursor->GetBatchIndex(), missing.GetBlocks());
			auto offsets = missing.ListOffsets();
			scan_window.add_row_group(cursor->GetBatchIndex(), {offsets.data(), offsets.size()});
		}
	}
	scan_window.send_blocks();
}

} // namespace pailfs
