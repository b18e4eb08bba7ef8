// Keeps the keys of a column's unchanged vectors across a checkpoint that rewrites the column.
//
// A checkpoint can have commits that the reader has never replayed. So the values of both replicas are compared.
#pragma once

#include "pailfs-extension/src/partials/bridge.rs.h"
#include "reuse/content_keys.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {

// Returns the keys of the vectors of `column` without its replayed updates. See ContentKeys::FindKey for nullopt.
std::optional<ColumnKeys> FindStoredKeys(const ContentKeys &content_keys, const ReuseCache &cache, RowGroup &row_group,
                                         storage_t column);

// Compares the rewritten columns of the new replica `target` that recent partial aggregates have read with those of
// `source`, which has another checkpoint. No replay may run meanwhile. After an error, the queries scan those columns.
void InheritVectorKeys(AttachedDatabase &source, AttachedDatabase &target, const WarmUp &warm_up);

} // namespace pailfs
