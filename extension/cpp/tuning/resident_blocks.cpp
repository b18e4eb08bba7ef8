#include "tuning/resident_blocks.hpp"

#include "common/tables.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"
#include "tuning/stored_indexes.hpp"
#include "tuning/table_names.hpp"

namespace pailfs {
namespace {

// A file with more blocks has at least 64 TiB.
void AppendBlock(vector<uint32_t> &blocks, block_id_t block_id) {
	if (block_id >= 0 && block_id <= UINT32_MAX) {
		blocks.push_back(NumericCast<uint32_t>(block_id));
	}
}

// Returns the ARTs of `table` that have one of `names`, after building them as their first lookup would.
vector<shared_ptr<IndexEntry>> BuildIndexes(DataTable &table, const rust::Vec<rust::String> &names) {
	vector<shared_ptr<IndexEntry>> entries;
	for (auto entry : table.GetDataTableInfo()->GetIndexes().IndexEntries()) {
		if (entry->GetBindState() == IndexBindState::BOUND &&
		    std::find(names.begin(), names.end(), rust::String(entry->GetName().GetIdentifierName())) != names.end()) {
			entries.push_back(std::move(entry));
		}
	}
	vector<shared_ptr<IndexEntry>> built_entries;
	for (auto &entry : entries) {
		BuildIndexIfNeeded(table, *entry);
		if (entry->GetIndexType() == ART::TYPE_NAME) {
			built_entries.push_back(entry);
		}
	}
	return built_entries;
}

// Returns the blocks of the allocator at `position`, which holds the nodes of one type. Only the background thread,
// which calls this, adds or removes the buffers of a replica's index.
vector<uint32_t> ListNodeBlocks(IndexEntry &entry, idx_t position) {
	vector<uint32_t> blocks;
	auto index = entry.GetReadHandle<ART>();
	auto checkpointed_tree = index.FindDelta(IndexDeltaType::DELETED_ROWS_IN_USE);
	for (auto tree : {index.operator->(), checkpointed_tree.get()}) {
		if (tree) {
			for (auto &[id, buffer] : GetBuffers(*(*tree->allocators)[position])) {
				AppendBlock(blocks, GetStoredBlock(*buffer).block_id);
			}
		}
	}
	return blocks;
}

// As ColumnData::Deserialize, whose result would stay in memory for each row group.
PersistentColumnData ReadColumn(RowGroupCollection &collection, idx_t position, MetaBlockPointer pointer) {
	MetadataReader reader(collection.GetMetadataManager(), pointer);
	BinaryDeserializer deserializer(reader);
	CompressionInfo compression_info(collection.GetBlockManager());
	deserializer.Set<DatabaseInstance &>(collection.GetAttached().GetDatabase());
	deserializer.Set<const CompressionInfo &>(compression_info);
	deserializer.Set<const LogicalType &>(collection.GetTypes()[position]);
	deserializer.Set<Catalog &>(collection.GetAttached().GetCatalog());
	deserializer.Begin();
	return PersistentColumnData::Deserialize(deserializer);
}

// `element_blocks` gets the blocks of list elements and of overflow strings.
void ListColumnBlocks(const PersistentColumnData &column, vector<uint32_t> &blocks, vector<uint32_t> &element_blocks) {
	for (auto &segment : column.pointers) {
		AppendBlock(blocks, segment.block_pointer.block_id);
		if (segment.segment_state) {
			for (auto block_id : segment.segment_state->blocks) {
				AppendBlock(element_blocks, block_id);
			}
		}
	}
	for (idx_t position = 0; position < column.child_columns.size(); position++) {
		// The first child is the validity mask.
		auto is_element = position > 0 && column.logical_type.InternalType() == PhysicalType::LIST;
		ListColumnBlocks(column.child_columns[position], is_element ? element_blocks : blocks, element_blocks);
	}
}

} // namespace

void ResidentSet::RecordLookup(TableCatalogEntry &table, const Identifier &index_name,
                               const vector<StorageIndex> &columns) const {
	vector<uint64_t> positions;
	for (auto &column : columns) {
		if (!column.IsRowIdColumn() && !column.IsRowNumberColumn()) {
			positions.push_back(column.GetPrimaryIndex());
		}
	}
	usage->record_lookup(GetQualifiedName(table), index_name.GetIdentifierName(), {positions.data(), positions.size()});
}

bool ResidentSet::SendBlocks(AttachedDatabase &replica) {
	auto &block_manager = replica.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>();
	auto used_tables = blocks->start_round(*usage, block_manager.GetCheckpointIteration());
	if (used_tables.empty()) {
		return true;
	}
	bool is_complete = true;
	std::map<string, reference<DuckTableEntry>> tables;
	for (DuckTableEntry &table : ListCommittedTables(replica)) {
		tables.emplace(GetQualifiedName(table), table);
	}
	for (auto &used_table : used_tables) {
		auto table = tables.find(string(used_table.name));
		if (table == tables.end()) {
			continue;
		}
		if (ListTable(table->second, used_table)) {
			blocks->send_table(**GetDirectory(replica), block_manager.GetBlockAllocSize());
		} else {
			usage->postpone_table(used_table.name);
			is_complete = false;
		}
	}
	return is_complete;
}

// Returns false if the round has ended first.
bool ResidentSet::ListTable(DuckTableEntry &table, const UsedTable &used_table) {
	auto &collection = *table.GetStorage().GetRowGroupCollection();
	if (blocks->start_table(used_table, collection.GetRowGroups()->GetSegmentCount())) {
		for (auto position : used_table.columns) {
			// The table can have been altered since the lookup.
			if (position < collection.GetTypes().size() && !ListColumn(collection, position)) {
				return false;
			}
		}
	}
	for (auto &entry : BuildIndexes(table.GetStorage(), used_table.indexes)) {
		// The node types near the root take few blocks, and can fit a cache that the whole index exceeds.
		for (idx_t position = 0; position < ART::ALLOCATOR_COUNT; position++) {
			auto node_blocks = ListNodeBlocks(*entry, position);
			auto group_name = entry->GetName().GetIdentifierName() + " " + std::to_string(position);
			blocks->add_index(group_name, {node_blocks.data(), node_blocks.size()});
		}
	}
	return true;
}

bool ResidentSet::ListColumn(RowGroupCollection &collection, idx_t position) {
	blocks->start_column(position);
	auto tree = collection.GetRowGroups();
	for (auto node = tree->GetRootSegment(); node; node = tree->GetNextSegment(*node)) {
		// Replayed rows and columns have no pointer.
		auto &pointers = node->GetNode().GetColumnStartPointers();
		if (position >= pointers.size() || !pointers[position].IsValid()) {
			continue;
		}
		auto pointer = pointers[position];
		// The highest byte of `block_pointer` is a slot number, and its lowest 32 bits hold the block number.
		auto pointer_bits = pointer.block_pointer ^ (idx_t(pointer.offset) << 32);
		if (blocks->reuse_row_group(node->GetRowStart(), pointer_bits)) {
			continue;
		}
		vector<uint32_t> row_blocks, element_blocks;
		ListColumnBlocks(ReadColumn(collection, position, pointer), row_blocks, element_blocks);
		blocks->add_row_group(node->GetRowStart(), pointer_bits, {row_blocks.data(), row_blocks.size()},
		                      {element_blocks.data(), element_blocks.size()});
		if (blocks->is_round_over()) {
			return false;
		}
	}
	blocks->finish_column();
	return true;
}

} // namespace pailfs
