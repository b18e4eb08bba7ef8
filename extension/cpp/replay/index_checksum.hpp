// Sums the entries of an ART in bounded memory. See stored_keys.hpp.
//
// Inserts of random keys scatter an ART's nodes, so DuckDB's iterator would need all of its buffers at a time. This
// traversal defers a node whose buffer does not fit, and later visits all deferred nodes of a range of buffers
// together.
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/index/art/art.hpp"

namespace pailfs {

hash_t HashIndexEntry(const ARTKey &key, row_t row_id);

// Returns the sum of HashIndexEntry over `index`, which no other thread may use. Deferred nodes can spill to disk.
hash_t ComputeIndexChecksum(ART &index);

} // namespace pailfs
