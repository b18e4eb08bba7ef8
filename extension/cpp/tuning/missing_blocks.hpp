// A list of stored blocks that are not in DuckDB's memory.
#pragma once

#include "common.hpp"
#include "duckdb/storage/block_manager.hpp"
#include "duckdb/storage/buffer/block_handle.hpp"

namespace pailfs {

// It holds the handles, and DuckDB does not reuse a freed block while its handle exists. So the blocks can be loaded
// after every lock has been released.
class MissingBlocks {
public:
	// Adds `block` if it is stored and not loaded, and returns whether it is.
	bool AddBlock(const shared_ptr<BlockHandle> &block);
	// Like AddBlock, for a block whose content says which further blocks are needed.
	bool AddDependency(const shared_ptr<BlockHandle> &block);
	vector<uint64_t> ListOffsets() const;
	const vector<shared_ptr<BlockHandle>> &GetBlocks() const {
		return blocks;
	}

	// Calls `list_blocks`, has the daemon download all of its blocks at once, and loads its dependencies. Repeats that
	// until there is no new dependency.
	static void PrefetchInRounds(ClientContext &context, AttachedDatabase &database,
	                             const std::function<void(MissingBlocks &)> &list_blocks);

private:
	vector<shared_ptr<BlockHandle>> blocks;
	vector<shared_ptr<BlockHandle>> dependencies;
	vector<shared_ptr<BlockHandle>> loaded_blocks;
};

} // namespace pailfs
