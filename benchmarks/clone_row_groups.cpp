// Appends copies of a table's first row groups, which share their data blocks. synthetic_shipments.py calls it.
#include "duckdb.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"

using namespace duckdb;

namespace {

enum OrderedColumn : idx_t { ID, CREATED_AT, SHIPPED_AT, ORDERED_COLUMN_COUNT };
// Two of every `OUTLIER_PERIOD` segments of `shipped_at` are `OUTLIER_ROWS` away, one in each direction.
constexpr idx_t OUTLIER_PERIOD = 1000;
constexpr int64_t OUTLIER_ROWS = 50'000'000'000;

Value ComputeValue(idx_t column, int64_t row) {
	if (column == ID) {
		return Value::BIGINT(row);
	}
	auto draw = Hash(row) % OUTLIER_PERIOD;
	if (column == SHIPPED_AT && draw < 2) {
		row += draw ? OUTLIER_ROWS : -OUTLIER_ROWS;
	}
	return Value::TIMESTAMP(timestamp_t(1'600'000'000'000'000 + row * 10'000));
}

// Makes each segment a constant, so that its statistics and its values agree without a new data block.
void ReplaceWithConstants(PersistentColumnData &data, idx_t column, idx_t first_row) {
	for (auto &pointer : data.pointers) {
		auto value = ComputeValue(column, int64_t(first_row + pointer.row_start));
		NumericStats::SetMin(pointer.statistics, value);
		NumericStats::SetMax(pointer.statistics, value);
		pointer.compression_type = CompressionType::COMPRESSION_CONSTANT;
		pointer.block_pointer = BlockPointer(INVALID_BLOCK, 0);
		pointer.byte_size.reset();
	}
}

void AppendClone(DataTable &storage, RowGroup &source, BlockManager &blocks) {
	auto types = storage.GetTypes();
	PersistentRowGroupData row_group(types);
	row_group.start = storage.GetNextRowId();
	row_group.count = source.count;
	for (idx_t column = 0; column < types.size(); column++) {
		row_group.column_data.push_back(source.GetRawColumnData(column).Serialize());
		if (column < ORDERED_COLUMN_COUNT) {
			ReplaceWithConstants(row_group.column_data.back(), column, row_group.start);
		}
	}
	PersistentCollectionData data;
	data.row_group_data.push_back(std::move(row_group));
	for (auto block_id : data.GetBlockIds()) {
		blocks.IncreaseBlockReferenceCount(block_id);
	}
	auto &info = storage.GetDataTableInfo();
	RowGroupCollection collection(info, info->GetIOManager(), types, storage.GetNextRowId());
	collection.Initialize(data);
	storage.MergeStorage(collection, nullptr);
}

// Lists one stored buffer of the primary key `buffer_count` more times. No node refers to those entries.
void PadIndex(DataTable &storage, BlockManager &blocks, idx_t buffer_count) {
	for (auto entry : storage.GetDataTableInfo()->GetIndexes().IndexEntries()) {
		auto &allocator = NodePtr::GetAllocator(entry->owned_index->Cast<ART>(), NType::NODE_256);
		auto &source = *allocator.buffers.begin()->second;
		for (idx_t index = 0; index < buffer_count; index++) {
			auto id = allocator.GetAvailableBufferId();
			allocator.buffers[id] =
			    make_uniq<FixedSizeBuffer>(blocks, source.segment_count, source.allocation_size, source.block_pointer);
			blocks.IncreaseBlockReferenceCount(source.block_pointer.block_id);
		}
	}
}

} // namespace

// Also adds `shared_block_count` unreferenced entries to the list of the blocks that several segments share, and
// `index_buffer_count` to the buffers of the primary key.
extern "C" void clone_row_groups(const char *path, idx_t template_count, idx_t clone_count, idx_t shared_block_count,
                                 idx_t index_buffer_count) {
	DuckDB database(path);
	Connection connection(database);
	connection.BeginTransaction();
	QualifiedName name(Identifier(INVALID_CATALOG), Identifier(DEFAULT_SCHEMA), Identifier("shipments"));
	auto &storage = Catalog::GetEntry<TableCatalogEntry>(*connection.context, name).GetStorage();
	auto &row_groups = *storage.GetRowGroupCollection();
	auto &blocks = row_groups.GetBlockManager().Cast<SingleFileBlockManager>();
	for (idx_t index = 0; index < clone_count; index++) {
		AppendClone(storage, *row_groups.GetRowGroup(int64_t(index % template_count)), blocks);
	}
	for (idx_t index = 0; index < shared_block_count; index++) {
		blocks.multi_use_blocks[block_id_t(1'000'000 + 3 * index)] = 2;
	}
	storage.BindIndexes(*connection.context);
	PadIndex(storage, blocks, index_buffer_count);
	connection.Commit();
	// DuckDB skips a checkpoint if the WAL is empty.
	auto result = connection.Query("INSERT INTO commits VALUES (0); CHECKPOINT");
	if (result->HasError()) {
		result->ThrowError();
	}
}
