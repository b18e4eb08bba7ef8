// Keeps a checkpoint in a format before v2.0.0 from storing too low a maximum for a table's strings.
//
// DuckDB loads a short maximum of such a format as a prefix, which absorbs longer strings in a merge of statistics. It
// stores that prefix as the table's maximum, which DuckDB 1.x reads as exact.
//
// A checkpoint merges the statistics of a rewritten row group's segments, which get their full maxima here. It can load
// those of the other row groups at any time, so one of them loses its bounds in memory, and the table then stores none.
//
// Invariant: no segment's stored bounds change. The top-N of DuckDB 1.5 assumes that they are values.
//
// Reproduction: journal/duckdb-faults/old_format_lowers_string_maximum.py
#pragma once

#include "common.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {

// To be called under the exclusive checkpoint lock. `merges` are the ranges of `row_groups` that it will merge.
void CorrectStringBounds(DataTable &table, const vector<shared_ptr<RowGroup>> &row_groups,
                         const rust::Vec<Merge> &merges);

} // namespace pailfs
