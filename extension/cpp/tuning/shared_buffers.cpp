#include "tuning/shared_buffers.hpp"

#include "common/optional_values.hpp"
#include "duckdb/storage/metadata/metadata_manager.hpp"
#include "tuning/block_private_members.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

// An import visits every handle of its sources. With more handles than this, it runs only after some of the replays.
constexpr idx_t HANDLES_PER_REPLAY = 8192;

SingleFileBlockManager &GetBlockManager(AttachedDatabase &replica) {
	return replica.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>();
}

// Returns weak pointers, because the destructor of a handle takes the same lock.
vector<weak_ptr<BlockHandle>> ListHandles(BlockManager &manager) {
	vector<weak_ptr<BlockHandle>> handles;
	lock_guard<mutex> guard(GetHandleLock(manager));
	handles.reserve(GetBlockHandles(manager).size());
	for (auto &entry : GetBlockHandles(manager)) {
		handles.push_back(entry.second);
	}
	return handles;
}

idx_t CountHandles(BlockManager &manager) {
	lock_guard<mutex> guard(GetHandleLock(manager));
	return GetBlockHandles(manager).size();
}

} // namespace

void SharedBuffers::RecordCheckpoint(AttachedDatabase &replica) {
	auto catalog = TunedCatalog::FindCatalog(replica);
	if (!catalog || !catalog->identities.checkpoint || replica.GetCatalog().IsEncrypted()) {
		return;
	}
	auto &buffers = catalog->shared_buffers;
	auto &manager = GetBlockManager(replica);
	buffers.is_data.assign(NumericCast<idx_t>(GetEndBlockId(manager)), true);
	auto exclude_block = [&](block_id_t id) {
		if (buffers.IsCheckpointedData(id)) {
			buffers.is_data[idx_t(id)] = false;
		}
	};
	for (auto id : GetFreeBlockIds(manager)) {
		exclude_block(id);
	}
	for (auto &block : manager.GetMetadataManager().GetBlocks()) {
		exclude_block(block->BlockId());
	}
}

idx_t SharedBuffers::ImportBuffers(const vector<reference<AttachedDatabase>> &sources, AttachedDatabase &target) {
	auto &buffers = TunedCatalog::FindCatalog(target)->shared_buffers;
	if (buffers.skip_count > 0) {
		buffers.skip_count--;
		return 0;
	}
	buffers.replaced_memory.clear();
	idx_t imported_count = 0, handle_count = 0;
	for (auto source : sources) {
		imported_count += ImportFrom(source, target);
		handle_count += CountHandles(GetBlockManager(source));
	}
	buffers.skip_count = handle_count / HANDLES_PER_REPLAY;
	return imported_count;
}

idx_t SharedBuffers::ImportFrom(AttachedDatabase &source, AttachedDatabase &target) {
	auto &source_catalog = *TunedCatalog::FindCatalog(source), &target_catalog = *TunedCatalog::FindCatalog(target);
	auto &source_buffers = source_catalog.shared_buffers, &target_buffers = target_catalog.shared_buffers;
	auto &source_manager = GetBlockManager(source), &target_manager = GetBlockManager(target);
	auto is_same_checkpoint = source_manager.GetCheckpointIteration() == target_manager.GetCheckpointIteration();
	vector<shared_ptr<BlockHandle>> candidates;
	vector<uint64_t> ids;
	for (auto &weak_handle : ListHandles(source_manager)) {
		auto handle = weak_handle.lock();
		if (!handle || handle->GetMemory().IsUnloaded()) {
			continue;
		}
		auto id = handle->BlockId();
		// A buffer that `source` has imported and never used ends with its checkpoint.
		auto is_used = idx_t(handle.use_count()) > 1 + source_buffers.imported_handles.count(id);
		if ((is_used || is_same_checkpoint) && source_buffers.IsCheckpointedData(id) &&
		    target_buffers.IsCheckpointedData(id) &&
		    &target_manager.RegisterBlock(id)->GetMemory() != &handle->GetMemory()) {
			candidates.push_back(std::move(handle));
			ids.push_back(NumericCast<uint64_t>(id));
		}
	}
	if (ids.empty()) {
		return 0;
	}
	idx_t imported_count = 0;
	for (auto index :
	     GetPresentValue(source_catalog.identities.checkpoint)
	         ->list_equal_blocks(**GetDirectory(source), *GetPresentValue(target_catalog.identities.checkpoint),
	                             **GetDirectory(target), {ids.data(), ids.size()})) {
		imported_count += target_buffers.AdoptBuffer(target_manager, *candidates[index]);
	}
	return imported_count;
}

bool SharedBuffers::AdoptBuffer(BlockManager &manager, BlockHandle &source) {
	auto handle = manager.RegisterBlock(source.BlockId());
	auto &memory = handle->GetMemory();
	auto lock = memory.GetLock();
	// A result can still have a pin.
	if (memory.GetReaders() > 0) {
		return false;
	}
	replaced_memory.push_back(ReplaceBlockMemory(*handle, GetOwnedMemory(source)));
	if (replaced_memory.back().use_count() == 1 && memory.CanUnload() == CanUnloadResult::CAN_UNLOAD) {
		memory.Unload(lock);
	}
	imported_handles[source.BlockId()] = std::move(handle);
	return true;
}

} // namespace pailfs
