// Frees the buffers that an ART has loaded, which DuckDB never evicts.
#pragma once

#include "common.hpp"
#include "duckdb/execution/index/art/art.hpp"

namespace pailfs {

// Requires exclusive access to `index`, which has no changes. The next lookup copies a buffer again from its block,
// which DuckDB can evict.
void UnloadIndexBuffers(ART &index);
// The same for one `buffer` of `index`. The others can have changes.
void UnloadIndexBuffer(ART &index, FixedSizeBuffer &buffer);

// Returns the size of all loaded index buffers of an instance.
idx_t GetIndexBytes(BufferManager &buffer_manager);

} // namespace pailfs
