// The SQL functions `pailfs_*`. Each takes the name of an attachment as its first argument.
#pragma once

#include "common.hpp"
#include "duckdb/main/extension/extension_loader.hpp"

namespace pailfs {

void RegisterSqlFunctions(ExtensionLoader &loader);

// Does what binding `pailfs_bind_snapshot` does, and returns the name of its column: "<version> <staleness> <warning>".
string HoldAndDescribeSnapshot(ClientContext &context, vector<Value> arguments);

} // namespace pailfs
