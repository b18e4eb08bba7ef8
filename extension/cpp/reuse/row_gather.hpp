// Reads scattered rows of a column whose rows were replayed, and so are not compressed.
//
// DuckDB's fetch pins a block for each value and each NULL flag, and its scan decodes whole vectors of strings.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"

namespace pailfs {

// Writes the values of the ascending `rows`, without updates, to the flat `result`. Its strings point into the blocks
// that `state` pins.
void GatherBaseData(StandardColumnData &column, const vector<idx_t> &rows, ColumnFetchState &state, Vector &result);

} // namespace pailfs
