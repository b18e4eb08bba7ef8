// Gives an instance a spill directory of its own. See `pailfs_duckdb::SpillDirectory`.
#pragma once

#include "common.hpp"
#include "duckdb/function/scalar_function.hpp"

namespace pailfs {

// Makes `directory` the default `temp_directory` of an instance that is opened with a `pailfs:` path. DuckDB would
// derive the default from the volume's URL.
void SetDefaultSpillDirectory(DatabaseInstance &instance, rust::Box<SpillDirectory> directory);

// Returns `pailfs_set_spill_directory(cache_directory)`, which the Python package calls for its in-memory instances.
ScalarFunction CreateSpillDirectoryFunction();

} // namespace pailfs
