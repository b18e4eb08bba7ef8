#include "tuning/shared_buffers.hpp"

#include "common/optional_values.hpp"
#include "duckdb/storage/metadata/metadata_manager.hpp"
#include "tuning/block_private_members.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

// An import visits every loaded block of its sources. With more than this, it runs only after some of the replays.
constexpr idx_t BLOCKS_PER_REPLAY = 8192;

SingleFileBlockManager &GetBlockManager(AttachedDatabase &replica) {
	return replica.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>();
}

// Returns null if no segment or import refers to the block.
shared_ptr<BlockHandle> FindHandle(BlockManager &manager, block_id_t id) {
	lock_guard<mutex> guard(GetHandleLock(manager));
	auto entry = GetBlockHandles(manager).find(id);
	return entry == GetBlockHandles(manager).end() ? nullptr : entry->second.lock();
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
	idx_t imported_count = 0, block_count = 0;
	for (auto source : sources) {
		imported_count += ImportFrom(source, target);
		block_count += TunedCatalog::FindCatalog(source)->shared_buffers.loaded_ids.size();
	}
	buffers.skip_count = block_count / BLOCKS_PER_REPLAY;
	return imported_count;
}

vector<shared_ptr<BlockHandle>> SharedBuffers::ListLoadedHandles(AttachedDatabase &replica) {
	auto &catalog = *TunedCatalog::FindCatalog(replica);
	vector<shared_ptr<BlockHandle>> handles;
	if (!catalog.identities.checkpoint) {
		return handles;
	}
	auto &buffers = catalog.shared_buffers;
	// A block counts as loaded shortly after its read, so one that has just been read stays listed until the next call.
	unordered_set<block_id_t> new_ids;
	for (auto id : (*catalog.identities.checkpoint)->take_read_blocks(**GetDirectory(replica))) {
		if (buffers.IsCheckpointedData(block_id_t(id))) {
			new_ids.insert(block_id_t(id));
			buffers.loaded_ids.insert(block_id_t(id));
		}
	}
	auto &manager = GetBlockManager(replica);
	for (auto id = buffers.loaded_ids.begin(); id != buffers.loaded_ids.end();) {
		auto handle = FindHandle(manager, *id);
		auto is_loaded = handle && !handle->GetMemory().IsUnloaded();
		if (is_loaded) {
			handles.push_back(std::move(handle));
		}
		id = is_loaded || new_ids.count(*id) ? std::next(id) : buffers.loaded_ids.erase(id);
	}
	return handles;
}

idx_t SharedBuffers::ImportFrom(AttachedDatabase &source, AttachedDatabase &target) {
	auto &source_catalog = *TunedCatalog::FindCatalog(source), &target_catalog = *TunedCatalog::FindCatalog(target);
	auto &source_buffers = source_catalog.shared_buffers, &target_buffers = target_catalog.shared_buffers;
	auto &source_manager = GetBlockManager(source), &target_manager = GetBlockManager(target);
	auto is_same_checkpoint = source_manager.GetCheckpointIteration() == target_manager.GetCheckpointIteration();
	vector<shared_ptr<BlockHandle>> candidates;
	vector<uint64_t> ids;
	for (auto &handle : ListLoadedHandles(source)) {
		auto id = handle->BlockId();
		// A buffer that `source` has imported and never used ends with its checkpoint.
		auto is_used = idx_t(handle.use_count()) > 1 + source_buffers.imported_handles.count(id);
		if (!(is_used || is_same_checkpoint) || !target_buffers.IsCheckpointedData(id)) {
			continue;
		}
		// `source` can have loaded a shared buffer again after its eviction.
		target_buffers.loaded_ids.insert(id);
		if (&target_manager.RegisterBlock(id)->GetMemory() != &handle->GetMemory()) {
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
