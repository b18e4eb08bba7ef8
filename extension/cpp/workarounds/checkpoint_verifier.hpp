// Opens each checkpoint in a private replica before its header is written. DuckDB can write a catalog that it cannot
// load again, and on a local file that loses the whole database. An index on a missing column fails only later, in each
// lookup, so it is checked too.
//
// Reproduction: journal/duckdb-faults/checkpoint_cannot_be_loaded.py
// Reproduction: journal/duckdb-faults/index_names_renamed_column.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Returns the host of those replicas, for a writer that is being attached with `options`.
std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options);

} // namespace pailfs
