#include "tuning/replica_zones.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "pailfs-extension/src/pacer/bridge.rs.h"
#include "tuning/replayed_rows.hpp"
#include "tuning/row_group_list.hpp"
#include "tuning/table_names.hpp"
#include "tuning/tuned_catalog.hpp"
#include "tuning/zone_reader.hpp"

namespace pailfs {

void ReplicaZones::LoadTables(AttachedDatabase &database) {
	auto replica = TunedCatalog::FindCatalog(database);
	if (!replica || !replica->zones.cache) {
		return;
	}
	auto &blocks = database.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>();
	auto &cache = *replica->zones.cache;
	auto directory = GetDirectory(database);
	auto checkpoint = cache->open_checkpoint(**directory, blocks.GetCheckpointIteration());
	auto block_bytes = NumericCast<uint32_t>(blocks.GetBlockAllocSize());
	if (auto keys = get_checkpoint_keys(*checkpoint, block_bytes); keys->is_available()) {
		keys->preload_digests(blocks.TotalBlocks(), **directory);
		replica->identities.checkpoint = std::move(keys);
	}
	MetadataStream stream(blocks);
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		auto &collection = table.GetStorage().GetRowGroupCollection();
		auto row_group_count = CountUnloadedRowGroups(*collection);
		if (!checkpoint->needs_zones(row_group_count, collection->GetTotalRows())) {
			continue;
		}
		rust::Vec<rust::String> type_names;
		for (auto &type : collection->GetTypes()) {
			type_names.push_back(rust::String::lossy(type.ToString()));
		}
		auto list = create_zone_list(row_group_count, collection->GetTotalRows(), std::move(type_names));
		if (TryLoadRowGroups(*collection, stream, *list)) {
			auto zones = checkpoint->add_table(rust::String::lossy(GetQualifiedName(table)), std::move(list),
			                                   **directory, block_bytes);
			replica->zones.tables.emplace(collection.get(), Table {collection, std::move(zones)});
		}
	}
}

optional_ptr<const TableZones> ReplicaZones::FindZones(TableCatalogEntry &table) {
	auto replica = TunedCatalog::FindCatalog(table.ParentCatalog().GetAttached());
	if (!replica) {
		return nullptr;
	}
	auto &tables = replica->zones.tables;
	auto entry = tables.find(table.GetStorage().GetRowGroupCollection().get());
	return entry == tables.end() || entry->second.collection.expired() ? nullptr : &*entry->second.zones;
}

void ReplicaZones::RecordChanges(DuckTransaction &transaction) {
	auto find_row_group = [](DuckTableEntry &table, idx_t row_id) {
		return FindRowGroup(*table.GetStorage().GetRowGroupCollection(), row_id);
	};
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto zones = FindZones(*update.table);
			if (auto node = zones ? find_row_group(*update.table, update.row_group_start) : nullptr) {
				zones->record_update(node->GetIndex(), update.column_index);
				RecordNewValues(*zones, node->GetIndex(), update);
			}
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			auto zones = FindZones(*deletion.table);
			if (auto node = zones ? find_row_group(*deletion.table, deletion.base_row) : nullptr) {
				zones->record_delete(node->GetIndex());
				RecordDeletedRows(*zones, node->GetIndex(), deletion);
			}
		}
	});
}

void ReplicaZones::WarmUpTables(const WarmUp &warm_up) const {
	for (auto &[address, table] : tables) {
		if (auto collection = table.collection.lock()) {
			table.zones->warm_up(ZoneReader(*table.zones, *collection), warm_up);
		}
	}
}

// A row group has a segment for each block of its loaded columns, so a replica can take a tenth of a second. Queries
// have allocated those segments, and the next allocation in each of their glibc arenas merges all that are freed.
void ReplicaZones::DestroyRowGroups() {
	for (auto &[address, table] : tables) {
		if (auto collection = table.collection.lock()) {
			auto tree = collection->GetRowGroups();
			auto lock = tree->Lock();
			for (auto &nodes = tree->ReferenceLoadedSegmentsMutable(lock); !nodes.empty(); nodes.pop_back()) {
				finish_paced_step();
			}
		}
	}
}

} // namespace pailfs
