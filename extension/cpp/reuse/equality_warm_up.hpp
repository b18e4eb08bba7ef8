// Gives a new checkpoint the indexes and copies that scans have used under the previous one, before it serves requests.
// See journal/opening-a-checkpoint.md.
#pragma once

#include "common.hpp"

namespace pailfs {

// `target` is the first replica of a checkpoint, and `source` has an earlier one. No replay may run meanwhile. After an
// error, the scans build the remaining entries.
void PrepareEqualityEntries(AttachedDatabase &source, AttachedDatabase &target, const WarmUp &warm_up);

} // namespace pailfs
