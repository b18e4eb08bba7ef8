// Refuses a definition that the database's storage format would lose or change.
//
// The writer keeps a definition as it was parsed, and every other process gets what the format has stored. Before
// v2.0.0 that lacks the names of a function's arguments, and before v1.5.0 a geometry's coordinate system. A definition
// that cannot be stored at all would fail a checkpoint, and so the writer.
//
// Reproduction: journal/duckdb-faults/old_format_loses_argument_names.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Stores and loads each definition that `transaction` has created or changed. Throws if one would not read back.
void CheckStoredDefinitions(DuckTransaction &transaction);

} // namespace pailfs
