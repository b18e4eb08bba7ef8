// The SQL functions `pailfs_*`. Each takes the name of an attachment as its first argument.
#pragma once

#include "common.hpp"
#include "duckdb/main/extension/extension_loader.hpp"

namespace pailfs {

void RegisterSqlFunctions(ExtensionLoader &loader);

} // namespace pailfs
