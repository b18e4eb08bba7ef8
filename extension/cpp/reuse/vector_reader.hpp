// Reads one column of one row group of a replica, a vector at a time.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/scan_state.hpp"

namespace pailfs {

class VectorReader {
public:
	enum class Values : uint8_t { STORED, WITH_UPDATES };

	// No replay may change `column` while the reader exists.
	VectorReader(ClientContext &context, ColumnData &column, Values values) : column(column), values(values) {
		scan.Initialize(context, column.type, options);
		column.InitializeScan(scan);
		chunk.Initialize(context, {column.type});
	}

	// Returns the next `row_count` rows, which must be those of one vector, as a flat vector.
	const Vector &ReadVector(idx_t row_count) {
		chunk.Reset();
		auto &result = chunk.data[0];
		if (values == Values::STORED) {
			column.ScanCount(scan, result, row_count);
		} else {
			TransactionData all_commits(0, VisibilityBound::Before(MAX_COMMIT_ID));
			column.Scan(all_commits, vector_index++, scan, result, row_count);
			chunk.SetChildCardinality(row_count);
			result.Flatten();
		}
		return result;
	}

private:
	ColumnData &column;
	const Values values;
	TableScanOptions options;
	ColumnScanState scan {nullptr};
	DataChunk chunk;
	idx_t vector_index = 0;
};

} // namespace pailfs
