// The SQL function `pailfs_wait_for_change`.
#pragma once

#include "common.hpp"
#include "duckdb/main/extension/extension_loader.hpp"

namespace pailfs {

// Registers it as a table function, and as a macro that returns its row as a struct.
void RegisterChangeFunction(ExtensionLoader &loader);

// Keeps a call in the FROM clause of `statement` from being looked up in a reader, which would pin a snapshot.
void QualifyChangeFunction(SQLStatement &statement);

} // namespace pailfs
