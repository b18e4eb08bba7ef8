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
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {

// Makes the next append to `table` start a row group, and also the first append after each later checkpoint. To be
// called at the load, and at each commit that creates or alters `table`, before another transaction can append to it.
void PreventAppendsToCheckpointedRowGroups(DuckTableEntry &table);

// Makes the next append to a transaction's own `rows` start a row group if DuckDB has written the last one, as it does
// in a large insert. To be called before the first append of each operator.
void PreventAppendsToWrittenRowGroups(LocalTableStorage &rows);

} // namespace pailfs
