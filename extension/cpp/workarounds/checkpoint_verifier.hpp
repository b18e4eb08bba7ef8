// Opens each checkpoint in a private replica before its header is written. DuckDB can write a catalog that it cannot
// load again, and on a local file that loses the whole database.
//
// Reproduction: journal/duckdb-faults/checkpoint_cannot_be_loaded.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Returns the host of those replicas, for a writer that is being attached with `options`.
std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options);

} // namespace pailfs
