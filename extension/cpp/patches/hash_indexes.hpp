// Makes an index of DuckDB 1.x on `md5`, `md5_number`, `sha1` or `sha256` usable. In 2.0.1 these functions ask their
// executor for a connection, which that of an index lacks, so every change of the table would fail.
//
// Reproduction: journal/duckdb-faults/index_cannot_compute_hash.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Wraps the function that creates the stored ARTs of `instance`. Those of other databases than volumes are unchanged.
void EnableHashIndexes(DatabaseInstance &instance);

} // namespace pailfs
