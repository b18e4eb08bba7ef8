// Unloads the blocks that a long scan has finished with. A full buffer pool would otherwise evict those that DuckDB's
// read-ahead has just loaded, since its eviction order is FIFO only for each thread. See journal/scan-isolation.md.
#pragma once

#include "common.hpp"
#include "duckdb/storage/buffer/block_handle.hpp"

#include <map>

namespace pailfs {

// It is not thread-safe.
class ScannedBlocks {
public:
	// Notes that the scan loads `blocks` for the row group at `batch_index`.
	void AddRowGroup(idx_t batch_index, const vector<shared_ptr<BlockHandle>> &blocks);
	// Forgets that row group. With `should_unload`, unloads its blocks, except those that a later row group shares.
	void FinishRowGroup(idx_t batch_index, bool should_unload);

private:
	std::map<idx_t, vector<weak_ptr<BlockHandle>>> row_groups;
	// The last row group that needs each block.
	unordered_map<block_id_t, idx_t> last_batch_indexes;
};

} // namespace pailfs
