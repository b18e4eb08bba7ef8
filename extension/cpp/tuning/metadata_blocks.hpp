// Frees the metadata blocks that a replica's open and warm-up have parsed. Each outlier of a zone has a block of its
// own, which would stay in the buffer pool until `memory_limit` is reached. See journal/zone-maps.md.
#pragma once

#include "common.hpp"

namespace pailfs {

// Does nothing if only a few are loaded. A query that needs one reads it again from the daemon.
void UnloadMetadataBlocks(AttachedDatabase &replica);

} // namespace pailfs
