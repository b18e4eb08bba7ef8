// Has the daemon download the stored blocks that a checkpoint rewrites: those of the row groups that it merges, and of
// updated columns. DuckDB reads them one at a time. See journal/lookup-prefetch.md.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/row_group.hpp"

namespace pailfs {

using RowGroupList = vector<shared_ptr<RowGroup>>;

// Whether a checkpoint that merges `row_group` reads blocks of it.
bool HasStoredRows(RowGroup &row_group);

// To be used under the exclusive checkpoint lock. Does not wait for the downloads.
class CheckpointPrefetch {
public:
	explicit CheckpointPrefetch(AttachedDatabase &database);
	// `merges` are ranges of `row_groups`.
	void AddTable(RowGroupList row_groups, const rust::Vec<Merge> &merges);

private:
	std::shared_ptr<rust::Box<Directory>> directory;
	idx_t block_bytes;
	rust::Box<RewrittenBlocks> updated_blocks;
};

} // namespace pailfs
