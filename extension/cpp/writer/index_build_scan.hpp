// The scan from which an index is built. It returns the rows of the last commit. See index_builds.hpp.
//
// DuckDB's scan returns those of the oldest snapshot. A row that was deleted since then keeps its key in the new index
// for ever, and a row that was updated since then fails the statement.
//
// Reproduction: journal/duckdb-faults/new_index_ignores_snapshots.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// Replaces the function of `scan`, the input of a CREATE INDEX or of an ALTER that adds a key.
void ScanLastCommit(LogicalGet &scan);

} // namespace pailfs
