#include "tuning/missing_blocks.hpp"

#include "common/volume_files.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "tuning/block_waits.hpp"

namespace pailfs {

bool MissingBlocks::AddBlock(const shared_ptr<BlockHandle> &block) {
	if (!block || block->BlockId() >= MAXIMUM_BLOCK) {
		return false;
	}
	if (block->GetMemory().GetState() == BlockState::BLOCK_LOADED) {
		loaded_blocks.push_back(block);
		return false;
	}
	blocks.push_back(block);
	return true;
}

bool MissingBlocks::AddDependency(const shared_ptr<BlockHandle> &block) {
	if (!AddBlock(block)) {
		return false;
	}
	dependencies.push_back(block);
	return true;
}

vector<uint64_t> MissingBlocks::ListOffsets() const {
	vector<uint64_t> offsets;
	offsets.reserve(blocks.size());
	for (auto &block : blocks) {
		offsets.push_back(
		    get_block_offset(NumericCast<uint64_t>(block->BlockId()), block->GetBlockManager().GetBlockAllocSize()));
	}
	return offsets;
}

void MissingBlocks::PrefetchInRounds(ClientContext &context, AttachedDatabase &database,
                                     const std::function<void(MissingBlocks &)> &list_blocks) {
	// No block is loaded twice, so the rounds end even if DuckDB evicts each block at once.
	unordered_set<block_id_t> loaded_ids;
	for (bool has_progress = true; has_progress;) {
		MissingBlocks missing;
		list_blocks(missing);
		if (missing.blocks.empty()) {
			return;
		}
		auto offsets = missing.ListOffsets();
		(*GetDirectory(database))->prefetch_lookup({offsets.data(), offsets.size()});
		// If these are the oldest in a full pool, each load would evict the next one, which is then read by itself.
		for (auto &block : missing.loaded_blocks) {
			if (block->GetMemory().GetState() == BlockState::BLOCK_LOADED) {
				BufferManager::GetBufferManager(database).Pin(context, block);
			}
		}
		has_progress = false;
		for (auto &block : missing.dependencies) {
			if (loaded_ids.insert(block->BlockId()).second) {
				context.InterruptCheck();
				LoadBlock(context, database, block);
				has_progress = true;
			}
		}
		if (!has_progress) {
			// The caller reads these next.
			for (auto &block : missing.blocks) {
				WaitForOtherLoad(context, *block);
			}
		}
	}
}

} // namespace pailfs
