// Makes an UPDATE and its replay store every value.
//
// In the first update of a vector, DuckDB omits the values that are `==` to the stored ones. But '1 month' equals
// '30 days', and 0.0 equals -0.0. The value that is stored under a NULL can also differ between a writer and a replay.
//
// Reproduction: journal/duckdb-faults/update_omits_equal_value.py
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/update_segment.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Makes the later updates of `column`, which is a column of one row group, omit no value and no NULL. So each
// updated row has an undo entry, from which writer/row_conflicts.hpp detects conflicts.
void DisableUpdateOmission(ColumnData &column);

// Returns the updates of the values or the validity `column`, which omit no row from now on.
UpdateSegment &GetExactUpdates(ColumnData &column);

// The rows of one vector whose new values a replay could omit, although their bits differ from the stored ones.
struct AmbiguousUpdate {
	DuckTableEntry &table;
	idx_t column_index;
	ColumnData &column;
	idx_t row_group_start;
	vector<row_t> row_ids;
	Vector values;
	// Each is unequal to its row's element of `values`.
	Vector placeholders;
};

vector<AmbiguousUpdate> ListAmbiguousUpdates(DuckTransaction &transaction);

// Ends a commit's WAL entries with two more updates of each ambiguous row: to its placeholder, and to its value again.
// The second one is not its vector's first update, so any DuckDB replays it.
class RepeatedUpdates {
public:
	// Requires that `transaction` has no catalog change, which would precede these entries.
	void RepeatUpdates(DuckTransaction &transaction, vector<AmbiguousUpdate> updates);

private:
	mutex lock;
	// The new undo entries refer to these segments, which belong to no table. Each has one vector, with this index.
	vector<pair<unique_ptr<UpdateSegment>, idx_t>> segments;
};

} // namespace pailfs
