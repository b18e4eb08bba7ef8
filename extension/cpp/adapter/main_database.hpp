// What differs for an instance that is opened with a `pailfs:` path, as in `duckdb.connect("pailfs:...")`.
#pragma once

#include "common.hpp"

namespace pailfs {

// Makes `path` with the suffix `.tmp` the default `temp_directory`. DuckDB would derive it from the volume's URL.
void SetDefaultSpillPath(DatabaseInstance &instance, const string &path);

// Makes a forked child that opens the same path get an instance of its own. DuckDB's instance cache would return the
// parent's, whose background thread the child lacks.
void ExcludeFromCacheAfterFork(DatabaseInstance &instance);

} // namespace pailfs
