// Makes `ATTACH ... (STORAGE_VERSION ...)` safe on a database in an older storage format.
//
// Reproduction: journal/duckdb-faults/upgrade_changes_database_identifier.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Returns the release of DuckDB that has created the file of `database`, such as "v2.0.1".
string ReadCreatorRelease(AttachedDatabase &database);

// Returns whether `database` may have been attached with a newer format than its file has, so that it needs a
// checkpoint before its first commit.
bool PrepareStorageUpgrade(AttachedDatabase &database);

} // namespace pailfs
