// The setting `pailfs_max_wal_size`. See `pailfs_duckdb::writer::LimitedCommit`.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterWalLimitSetting(DatabaseInstance &instance);

// Throws unless the setting is valid. DuckDB does not check a value that has preceded the extension's load.
void CheckWalLimitSetting(DatabaseInstance &instance);

// Returns the bytes that the WAL of the writer `database` must not exceed.
idx_t GetWalLimit(AttachedDatabase &database);

} // namespace pailfs
