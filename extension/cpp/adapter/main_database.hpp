// What differs for an instance that is opened with a `pailfs:` path, as in `duckdb.connect("pailfs:...")`.
#pragma once

#include "common.hpp"

namespace pailfs {

// Makes a forked child that opens the same path get an instance of its own. DuckDB's instance cache would return the
// parent's, whose background thread the child lacks.
void ExcludeFromCacheAfterFork(DatabaseInstance &instance);

} // namespace pailfs
