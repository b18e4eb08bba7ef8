// What a forked child does with the instances of its parent that have attached a volume.
#pragma once

#include "common.hpp"

namespace pailfs {

// Keeps a forked child from destroying `instance`, which would join threads that the child lacks.
// With `should_reopen`, a child that opens the instance's path gets a new one, and not that of DuckDB's cache.
void RegisterForFork(DatabaseInstance &instance, bool should_reopen);

} // namespace pailfs
