// DuckDB validates its own options of ATTACH only when it loads the database, after the writer has fenced.
#pragma once

#include "common.hpp"

namespace pailfs {

// Throws an `invalid argument` error if DuckDB does not know one of `options`, which pailfs has not taken.
void CheckOptionNames(const unordered_map<string, Value> &options);

// Throws if a writer could not create a database with `options`, or commit with the settings of `instance`. For an
// existing database, the trial open checks the rest.
void CheckStorageOptions(DatabaseInstance &instance, unordered_map<string, Value> options);

} // namespace pailfs
