// Refuses `nextval` and `setval` on a reader when they are evaluated.
//
// DuckDB does not count a call that it evaluates during a binding, as in the arguments of an EXECUTE, as a write. The
// commit of that read-only transaction then invalidates the instance.
//
// Reproduction: journal/duckdb-faults/sequence_argument_invalidates_reader.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Replaces a callback of both functions in the system catalog of `instance`.
void ProtectReplicaSequences(DatabaseInstance &instance);

} // namespace pailfs
