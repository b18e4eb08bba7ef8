#include "tuning/checkpoint_prefetch.hpp"

#include "common/volume_files.hpp"
#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"
#include "tuning/missing_blocks.hpp"

namespace pailfs {
namespace {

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
	if (!HasStoredRows(row_group)) {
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

bool HasStoredRows(RowGroup &row_group) {
	// Only a checkpointed row group has pointers, and no commit appends to it.
	return !row_group.GetColumnStartPointers().empty() && row_group.GetCommittedRowCount() > 0;
}

CheckpointPrefetch::CheckpointPrefetch(AttachedDatabase &database)
    : directory(GetDirectory(database)),
      block_bytes(database.GetStorageManager().GetBlockManager().GetBlockAllocSize()),
      updated_blocks(create_rewritten_blocks(**directory, block_bytes)) {
}

void CheckpointPrefetch::AddTable(RowGroupList row_groups, const rust::Vec<Merge> &merges) {
	// Each merge has a thread of its own, and so a window of its own.
	for (auto merge : merges) {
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

} // namespace pailfs
