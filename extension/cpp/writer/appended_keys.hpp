// Checks that the indexes of a table will accept the rows that a commit appends. See commit_validation.hpp.
//
// Reproduction: journal/duckdb-faults/conflict_in_commit_invalidates_instance.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {

// Throws if an index's expression fails for one of `rows`, or if a unique index would get a duplicate key. Requires the
// commit permit.
void CheckAppendedKeys(DuckTransaction &transaction, LocalTableStorage &rows);

} // namespace pailfs
