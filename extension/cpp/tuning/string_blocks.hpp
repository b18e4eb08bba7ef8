// Finds the blocks of rows in a string segment that continues beyond its first block.
#pragma once

#include "duckdb/storage/table/column_segment.hpp"
#include "tuning/missing_blocks.hpp"

namespace pailfs {

struct RowRange {
	idx_t start;
	idx_t end;
};

// Whether the stored `segment` has ZSTD pages or overflow strings.
bool HasOverflowBlocks(ColumnSegment &segment);

// `rows` is relative to the start of `segment`. For a part of it, its first block is the dependency of the others.
void ListStringBlocks(ColumnSegment &segment, RowRange rows, MissingBlocks &missing);

} // namespace pailfs
