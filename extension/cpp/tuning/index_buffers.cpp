#include "tuning/index_buffers.hpp"

#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/table_io_manager.hpp"
#include "private_members.hpp"

namespace pailfs {

void UnloadIndexBuffer(ART &index, FixedSizeBuffer &buffer) {
	// An index that was created since the checkpoint has no stored blocks.
	if (GetPinnedBuffer(buffer).IsValid() && GetStoredBlock(buffer).IsValid()) {
		auto block = index.table_io_manager.GetIndexBlockManager().RegisterBlock(GetStoredBlock(buffer).block_id);
		GetPinnedBuffer(buffer).Destroy();
		GetSourceBlock(buffer) = std::move(block);
	}
}

void UnloadIndexBuffers(ART &index) {
	for (auto &allocator : *index.allocators) {
		for (auto &[id, buffer] : GetBuffers(*allocator)) {
			UnloadIndexBuffer(index, *buffer);
		}
	}
}

idx_t GetIndexBytes(BufferManager &buffer_manager) {
	return buffer_manager.GetMemoryUsageInfo()[static_cast<idx_t>(MemoryTag::ART_INDEX)].size;
}

} // namespace pailfs
