#include "tuning/checkpoint_prefetch.hpp"

#include "common/tables.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"
#include "tuning/missing_blocks.hpp"

namespace pailfs {
namespace {

using RowGroupList = vector<shared_ptr<RowGroup>>;

// A commit can still append row groups, or remove those that it has appended.
RowGroupList ListRowGroups(RowGroupCollection &collection) {
	auto tree = collection.GetRowGroups();
	auto lock = tree->Lock();
	RowGroupList row_groups;
	for (auto node = tree->GetRootSegment(lock); node; node = tree->GetNextSegment(lock, *node)) {
		row_groups.push_back(node->ReferenceNode());
	}
	return row_groups;
}

rust::Vec<Merge> FindMerges(RowGroupCollection &collection, const RowGroupList &row_groups) {
	auto &database = collection.GetAttached();
	vector<RowCounts> counts;
	counts.reserve(row_groups.size());
	for (auto &row_group : row_groups) {
		counts.push_back({row_group->GetCommittedRowCount(), row_group->count});
	}
	return find_merges({counts.data(), counts.size()}, collection.GetRowGroupSize(),
	                   collection.GetVacuumIndexStrategy(database) != VacuumIndexStrategy::KEEP_ROW_IDS,
	                   Settings::Get<MaxVacuumTasksSetting>(database.GetDatabase()));
}

vector<uint64_t> ListMissingOffsets(ColumnData &column) {
	struct Visitor : BlockIdVisitor {
		explicit Visitor(BlockManager &block_manager) : block_manager(block_manager) {
		}
		void Visit(block_id_t block_id) override {
			missing.AddBlock(block_manager.RegisterBlock(block_id));
		}
		BlockManager &block_manager;
		MissingBlocks missing;
	} visitor(column.GetBlockManager());
	column.VisitBlockIds(visitor);
	return visitor.missing.ListOffsets();
}

void AddRowGroup(RowGroup &row_group, bool is_merged, RewrittenBlocks &blocks) {
	// Only a checkpointed row group has pointers, and no commit appends to it.
	if (row_group.GetColumnStartPointers().empty() || row_group.GetCommittedRowCount() == 0) {
		return;
	}
	auto &loaded_flags = GetLoadedFlags(row_group);
	for (idx_t index = 0; index < row_group.GetColumnCount(); index++) {
		auto is_loaded = !loaded_flags || loaded_flags[index];
		if (is_merged || (is_loaded && row_group.GetRawColumnData(index).HasAnyChanges())) {
			auto offsets = ListMissingOffsets(row_group.GetRawColumnData(index));
			blocks.add_column({offsets.data(), offsets.size()});
		}
	}
	blocks.finish_row_group();
}

} // namespace

void PrefetchCheckpoint(AttachedDatabase &database, const CheckpointOptions &options) {
	auto &storage = database.GetStorageManager();
	if (storage.GetWALSize() == 0 && options.action != CheckpointAction::ALWAYS_CHECKPOINT) {
		return;
	}
	auto directory = GetDirectory(database);
	auto block_bytes = storage.GetBlockManager().GetBlockAllocSize();
	auto updated_blocks = create_rewritten_blocks(**directory, block_bytes);
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		auto &collection = *table.GetStorage().GetRowGroupCollection();
		auto row_groups = ListRowGroups(collection);
		auto can_merge = options.type != CheckpointType::CONCURRENT_CHECKPOINT;
		// Each merge has a thread of its own, and so a window of its own.
		for (auto merge : can_merge ? FindMerges(collection, row_groups) : rust::Vec<Merge>()) {
			auto merged_blocks = create_rewritten_blocks(**directory, block_bytes);
			for (auto index = merge.start; index < merge.end; index++) {
				AddRowGroup(*std::exchange(row_groups[index], nullptr), true, *merged_blocks);
			}
		}
		for (auto &row_group : row_groups) {
			if (row_group) {
				AddRowGroup(*row_group, false, *updated_blocks);
			}
		}
	}
}

} // namespace pailfs
