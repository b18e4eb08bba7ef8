// Builds a reader's stored index at its first lookup, and bounds the memory of the buffers that lookups load, which
// DuckDB never evicts. See delta_index.hpp.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/storage/table/index_entry.hpp"

namespace pailfs {

// Builds the stored index of `entry`, unless it is large and the table's statistics can replace it.
void BuildIndexIfNeeded(DataTable &table, IndexEntry &entry);

// The stored indexes that the lookups of one DuckDB instance have used, in all of its replicas.
class StoredIndexes {
public:
	// To be called before DuckDB starts the table scan of `input`, and decides whether to use an index.
	void PrepareScan(ClientContext &context, const TableFunctionInitInput &input);

private:
	struct UsedIndex {
		weak_ptr<IndexEntry> entry;
		// Set if the index was in use when the others were unloaded.
		bool needs_unload = false;
	};

	// Records `entry`. Unloads the idle indexes if the buffers have grown by a share of `memory_limit`. Returns whether
	// the caller must unload `entry`.
	bool RecordLookup(BufferManager &buffer_manager, const shared_ptr<IndexEntry> &entry);

	// Guards the members below.
	mutex lock;
	// By index oid, which is unique in the instance.
	unordered_map<idx_t, UsedIndex> used_indexes;
	// The smallest size of all index buffers of the instance since the last unload.
	idx_t min_index_bytes = NumericLimits<idx_t>::Maximum();
};

} // namespace pailfs
