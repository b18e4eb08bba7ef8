#include "tuning/scanned_blocks.hpp"

namespace pailfs {

void ScannedBlocks::AddRowGroup(idx_t batch_index, const vector<shared_ptr<BlockHandle>> &blocks) {
	for (auto &block : blocks) {
		row_groups[batch_index].emplace_back(block);
		last_batch_indexes[block->BlockId()] = batch_index;
	}
}

void ScannedBlocks::FinishRowGroup(idx_t batch_index, bool should_unload) {
	auto row_group = row_groups.extract(batch_index);
	if (!row_group) {
		return;
	}
	for (auto &weak_block : row_group.mapped()) {
		auto block = weak_block.lock();
		auto last_use = block ? last_batch_indexes.find(block->BlockId()) : last_batch_indexes.end();
		if (last_use == last_batch_indexes.end() || last_use->second != batch_index) {
			continue;
		}
		last_batch_indexes.erase(last_use);
		auto &memory = block->GetMemory();
		auto lock = memory.GetLock();
		if (should_unload && memory.CanUnload() == CanUnloadResult::CAN_UNLOAD) {
			memory.Unload(lock);
		}
	}
}

} // namespace pailfs
