// Lets DuckDB's lazy load of a table's row groups continue after an error.
//
// DuckDB deserializes a table's row groups one at a time from one stream. A read error, a cancellation or a lack of
// memory leaves that stream in the middle of a row group, and every later query on the table continues from there.
//
// Reproduction: journal/duckdb-faults/failed_read_corrupts_row_group_load.py
#pragma once

#include "common.hpp"

namespace pailfs {

// To be called once, before any transaction can reach `database`.
void MakeRowGroupLoadsRestartable(AttachedDatabase &database);

} // namespace pailfs
