// Describes a transaction's catalog changes, so that only those that DuckDB replays faithfully reach the WAL.
// `pailfs_duckdb::writer::is_allowed_in_wal` has the list.
//
// Reproduction: journal/duckdb-faults/replay_evaluates_volatile_expression.py
// Reproduction: journal/duckdb-faults/replay_fails_on_dropped_sequence.py
// Reproduction: journal/duckdb-faults/replay_fails_on_owned_sequence.py
// Reproduction: journal/duckdb-faults/replay_ignores_search_path.py
// Reproduction: journal/duckdb-faults/replay_ignores_time_zone.py
// Reproduction: journal/duckdb-faults/replay_precedes_extension_load.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Whether `transaction` has a catalog change that must not reach the WAL.
bool RequiresCheckpoint(DuckTransaction &transaction);

vector<reference<CatalogEntry>> ListDroppedEntries(DuckTransaction &transaction, CatalogType type);

// Throws if `transaction` conflicts with a schema change that has committed since its start, in a way that DuckDB
// misses, and then cannot replay. No other schema change may commit between this call and the commit.
void CheckCatalogConflicts(DuckTransaction &transaction, bool has_catalog_changes);

} // namespace pailfs
