// Makes an ATTACH obey `enable_external_access` and `disabled_filesystems`. The daemon is another process, to which
// DuckDB's own checks do not apply.
#pragma once

#include "common.hpp"
#include "duckdb/function/scalar_function.hpp"

namespace pailfs {

// Throws if the instance forbids a file, a program or a store that `options` can reach.
void CheckAttachPermissions(DatabaseInstance &instance, const Options &options);

// `pailfs_allow_main_database()` exempts the next ATTACH with `main_database=true` from `disabled_filesystems`. Only
// an instance without disabled file systems accepts the call. The Python package makes it before `prepare_instance`.
ScalarFunction CreateMainDatabasePermitFunction();

} // namespace pailfs
