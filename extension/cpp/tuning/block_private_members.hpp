// The private members of DuckDB that tuning/shared_buffers.cpp uses. See private_members.hpp.
#pragma once

#include "duckdb/storage/buffer/block_handle.hpp"
#include "private_members.hpp"

namespace pailfs {

PAILFS_EXPOSE_MEMBER(HandleLock, BlockManager, blocks_lock, mutex)
PAILFS_EXPOSE_MEMBER(BlockHandles, BlockManager, blocks, unordered_map<block_id_t, weak_ptr<BlockHandle>>)
PAILFS_EXPOSE_MEMBER(FreeBlockIds, SingleFileBlockManager, free_list, set<block_id_t>)
PAILFS_EXPOSE_MEMBER(EndBlockId, SingleFileBlockManager, max_block, block_id_t)
PAILFS_EXPOSE_MEMBER(OwnedMemory, BlockHandle, memory_p, const shared_ptr<BlockMemory>)

// Writes `memory_p`, and the reference `memory` that follows it, which no member pointer can name. Overwriting either
// is undefined behaviour; journal/shared-buffers.md explains why it works. Returns the previous memory.
static inline shared_ptr<BlockMemory> ReplaceBlockMemory(BlockHandle &handle, shared_ptr<BlockMemory> memory) {
	auto &owner = const_cast<shared_ptr<BlockMemory> &>(GetOwnedMemory(handle));
	auto &reference = *reinterpret_cast<BlockMemory **>(&owner + 1);
	if (reference != owner.get()) {
		throw InvalidInputException("pailfs: DuckDB's BlockHandle has an unexpected layout");
	}
	reference = memory.get();
	return std::exchange(owner, std::move(memory));
}

} // namespace pailfs
