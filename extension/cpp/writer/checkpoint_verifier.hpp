// Verifies each checkpoint in a private replica (adapter/verifier_pool.hpp) before its header is written. DuckDB can
// write a catalog that it cannot load again, and on a local file that loses the whole database. An index on a missing
// column fails only later, in each lookup, so it is checked too.
//
// Reproduction: journal/duckdb-faults/checkpoint_cannot_be_loaded.py
// Reproduction: journal/duckdb-faults/index_names_renamed_column.py
#pragma once

#include "common.hpp"

#include <set>

namespace pailfs {

// Returns the names of the indexes that `database` could not bind because their table lacks one of their columns.
std::set<string> ListIndexesOnMissingColumns(AttachedDatabase &database);

// Throws if the checkpoint of `writer` has caused one of `invalid_indexes`, which are those of its private replica.
void CheckReloadedIndexes(const std::set<string> &invalid_indexes, AttachedDatabase &writer);

} // namespace pailfs
