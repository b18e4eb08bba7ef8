// Omits work that pays only for many rows, in a statement that IsStatementShort. No result depends on it.
//
// - For a top-N of few filtered rows, late materialization adds a second scan, a join and a sort.
// - With one or two threads, each hash aggregate starts by zeroing a table of 2 MiB.
//
// This needs RedirectHostCalls, so it has no effect in a statically linked host.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterShortPlans(DatabaseInstance &instance);

} // namespace pailfs
