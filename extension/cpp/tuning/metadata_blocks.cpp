#include "tuning/metadata_blocks.hpp"

#include "duckdb/storage/block_manager.hpp"
#include "duckdb/storage/buffer/block_handle.hpp"
#include "duckdb/storage/metadata/metadata_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"

namespace pailfs {
namespace {

constexpr idx_t MIN_UNLOADED_BYTES = idx_t(16) << 20;

} // namespace

void UnloadMetadataBlocks(AttachedDatabase &replica) {
	auto &block_manager = replica.GetStorageManager().GetBlockManager();
	vector<shared_ptr<BlockHandle>> loaded_blocks;
	for (auto &block : block_manager.GetMetadataManager().GetBlocks()) {
		if (block && block->BlockId() < MAXIMUM_BLOCK && block->GetMemory().GetState() == BlockState::BLOCK_LOADED) {
			loaded_blocks.push_back(std::move(block));
		}
	}
	if (loaded_blocks.size() * block_manager.GetBlockAllocSize() < MIN_UNLOADED_BYTES) {
		return;
	}
	for (auto &block : loaded_blocks) {
		auto &memory = block->GetMemory();
		auto lock = memory.GetLock();
		if (memory.CanUnload() == CanUnloadResult::CAN_UNLOAD) {
			memory.Unload(lock);
		}
	}
}

} // namespace pailfs
