// Fails an UPDATE in place that would make a generated column unreadable. DuckDB checks only appended rows.
//
// Reproduction: journal/duckdb-faults/update_breaks_generated_column.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/operator/persistent/physical_update.hpp"
#include "duckdb/storage/storage_index.hpp"

namespace pailfs {

class GeneratedColumnCheck {
public:
	// Binds the generated columns that use a column of `update`, and can fail.
	GeneratedColumnCheck(ClientContext &context, const PhysicalUpdate &update);

	// Throws if one of them fails for the new values in `input`, an input chunk of `update`.
	void CheckRows(ClientContext &context, DataChunk &input) const;

private:
	struct BoundColumn {
		const ColumnDefinition &definition;
		unique_ptr<Expression> expression;
	};

	// Checks the transaction-local rows, or the others. A fetch of both kinds would omit deleted rows.
	void CheckRowsOfCollection(ClientContext &context, DataChunk &input, bool is_local) const;
	// Reads `fetched_columns` of the selected `row_ids` into `values`, and sorts `selection` by row id. Returns false
	// if a fetch must read them, as for few or scattered rows.
	bool TryScanRows(ClientContext &context, Vector &row_ids, SelectionVector &selection, idx_t row_count,
	                 DataChunk &values) const;
	void EvaluateColumns(ClientContext &context, DataChunk &table_rows) const;

	const PhysicalUpdate &update;
	vector<BoundColumn> generated_columns;
	// The columns that those use, and that `update` does not set.
	vector<StorageIndex> fetched_columns;
	vector<LogicalType> fetched_types;
};

} // namespace pailfs
