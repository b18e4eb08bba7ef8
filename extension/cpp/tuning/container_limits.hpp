// Lowers DuckDB's default `memory_limit`, which leaves no room for the daemon in a container.
#pragma once

#include "common.hpp"

namespace pailfs {

// Lowers `memory_limit` and `threads`. It changes neither if the user has set `memory_limit`.
void FitIntoContainer(DatabaseInstance &instance);

} // namespace pailfs
