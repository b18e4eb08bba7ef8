// Reads chains of metadata slots without the buffer pool, so that a pass over all metadata retains no memory.
#pragma once

#include "common.hpp"
#include "duckdb/common/serializer/read_stream.hpp"
#include "duckdb/storage/block_manager.hpp"
#include "duckdb/storage/metadata/metadata_manager.hpp"

namespace pailfs {

// After an error, the next call must be SeekPointer.
class MetadataStream final : public ReadStream {
public:
	explicit MetadataStream(BlockManager &manager)
	    : manager(manager), slot_bytes(manager.GetMetadataManager().GetMetadataBlockSize()) {
	}

	void SeekPointer(MetaBlockPointer pointer) {
		if (!pointer.IsValid() || pointer.GetBlockIndex() >= MetadataManager::METADATA_BLOCK_COUNT ||
		    pointer.offset > slot_bytes) {
			ThrowError(ErrorKind::Storage, "the metadata pointer %llu is invalid", pointer.block_pointer);
		}
		if (pointer.GetBlockId() != loaded_id) {
			loaded_id = INVALID_BLOCK;
			block = block ? std::move(block) : manager.CreateBlock(0, nullptr);
			block->id = pointer.GetBlockId();
			manager.Read(QueryContext(), *block);
			loaded_id = block->id;
		}
		auto slot = block->GetData() + pointer.GetBlockIndex() * slot_bytes;
		next_slot = Load<idx_t>(slot);
		cursor = slot + MaxValue<idx_t>(pointer.offset, sizeof(idx_t));
		end = slot + slot_bytes;
	}

	uint8_t ReadByte() {
		if (cursor == end) {
			SeekPointer(MetaBlockPointer(next_slot, 0));
		}
		return *cursor++;
	}

	void ReadData(data_ptr_t buffer, idx_t size) override {
		std::generate_n(buffer, size, [&] { return ReadByte(); });
	}
	void ReadData(QueryContext, data_ptr_t buffer, idx_t size) override {
		ReadData(buffer, size);
	}

private:
	BlockManager &manager;
	const idx_t slot_bytes;
	unique_ptr<Block> block;
	block_id_t loaded_id = INVALID_BLOCK;
	idx_t next_slot = DConstants::INVALID_INDEX;
	const_data_ptr_t cursor = nullptr;
	const_data_ptr_t end = nullptr;
};

} // namespace pailfs
