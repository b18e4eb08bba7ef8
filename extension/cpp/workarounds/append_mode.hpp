// Keeps appended rows out of checkpointed row groups.
//
// DuckDB appends to a checkpointed row group after an ALTER, and if the table has an index that a checkpoint cannot
// remap. Such a row group loses a replayed UPDATE of a NULL string, and a scan of it can return NULL for the fields of
// an appended struct.
//
// Reproduction: journal/duckdb-faults/replay_loses_update_of_null.py
// Reproduction: journal/duckdb-faults/scan_loses_fields_of_appended_struct.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Makes the next append to `table` start a row group, and also the first append after each later checkpoint. To be
// called at the load, and at each commit that creates or alters `table`, before another transaction can append to it.
void PreventAppendsToCheckpointedRowGroups(DuckTableEntry &table);

// Keeps appends out of the row groups that `transaction` has written. DuckDB writes the row groups of a large insert
// before its commit, and an ALTER resets their append mode too. To be called before each statement that changes the
// database.
void PreventAppendsToWrittenRowGroups(DuckTransaction &transaction);

} // namespace pailfs
