// The indexes and column copies of the equality scan, as entries of the ReuseCache.
#pragma once

#include "reuse/column_encoding.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {

// A cached RowIndex or ColumnCopy.
template <class VALUE>
struct EqualityEntry : ReusedValue {
	ReuseKey key {};
	// Absent if it would be too large, so that no scan tries to build it again.
	std::optional<rust::Box<VALUE>> value;
};
using IndexEntryPointer = std::shared_ptr<const EqualityEntry<RowIndex>>;
using CopyEntryPointer = std::shared_ptr<const EqualityEntry<ColumnCopy>>;

// `column_key` is the content key of the key column, of which the index has the first `row_count` rows.
ReuseKey ComputeIndexKey(ReuseKey column_key, idx_t row_count);
// `column_key` is the content key of the copied column.
ReuseKey ComputeCopyKey(ReuseKey index_key, ReuseKey column_key);

// Builds an entry from the first `row_count` rows of `column`, and caches it under `key`: a copy in the order of
// `index`, or an index if that is null. Returns the bytes that it has produced.
idx_t BuildEqualityEntry(ClientContext &context, const ReuseCache &cache, ReuseKey key, ColumnData &column,
                         idx_t row_count, optional_ptr<const RowIndex> index);

} // namespace pailfs
