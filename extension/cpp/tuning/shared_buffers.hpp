// Lets the replicas of a reader share the buffer of a data block, also across a checkpoint.
//
// DuckDB keeps a block's buffer in a BlockMemory, which refers to no block manager. Two replicas share one only if the
// block holds checkpointed data in both, and has the same digest in both. A commit can write a free block, and a
// checkpoint can write a metadata block. See journal/shared-buffers.md.
#pragma once

#include "common.hpp"
#include "duckdb/storage/buffer/block_handle.hpp"

#include <set>

namespace pailfs {

// The state of one replica. Only the reader's background thread uses it.
class SharedBuffers {
public:
	// Records which blocks hold checkpointed data. To be called before the first replayed commit of `replica`.
	static void RecordCheckpoint(AttachedDatabase &replica);
	// Gives `target`, which no query uses, the loaded buffers of `sources`. Returns the number of new ones.
	static idx_t ImportBuffers(const vector<reference<AttachedDatabase>> &sources, AttachedDatabase &target);

private:
	// Returns the loaded blocks of checkpointed data.
	static vector<shared_ptr<BlockHandle>> ListLoadedHandles(AttachedDatabase &replica);
	static idx_t ImportFrom(AttachedDatabase &source, AttachedDatabase &target);
	// Makes the handle of `manager` for the same block use the memory of `source`, unless that handle is pinned.
	bool AdoptBuffer(BlockManager &manager, BlockHandle &source);
	bool IsCheckpointedData(block_id_t id) const {
		return id >= 0 && idx_t(id) < is_data.size() && is_data[idx_t(id)];
	}

	std::vector<bool> is_data;
	// The blocks that the replica has read or imported, until they are found unloaded. There can be a hundred times as
	// many handles, since a lookup creates one for each block of its row group's column.
	std::set<block_id_t> loaded_ids;
	// A block manager keeps no handle that no segment refers to.
	unordered_map<block_id_t, shared_ptr<BlockHandle>> imported_handles;
	// Kept until the next import, because a thread that has just unpinned one can still refer to it.
	vector<shared_ptr<BlockMemory>> replaced_memory;
	// The number of calls that ImportBuffers skips.
	idx_t skip_count = 0;
};

} // namespace pailfs
