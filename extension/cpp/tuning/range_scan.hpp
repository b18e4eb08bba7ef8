// Scans parts of row groups. DuckDB's own scan reads only whole ones.
#pragma once

#include "common.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "tuning/string_blocks.hpp"

namespace pailfs {

struct ScanRange {
	reference<SegmentNode<RowGroup>> node;
	// Relative to the row group. It starts at a vector.
	RowRange rows;
};

// All threads of one table scan use it. Its chunks have no order and no batch index.
class RangeScan {
public:
	// Has the daemon download the missing blocks of all `ranges` at once.
	RangeScan(ClientContext &context, const TableFunctionInitInput &input, RowGroupCollection &collection,
	          vector<ScanRange> ranges);

	// Returns the number of threads that the rows are worth.
	idx_t CountUsefulThreads() const;
	// Fills `output` for the thread that has `local_state`. Returns false once that thread gets no more rows.
	bool ReadChunk(const LocalTableFunctionState *local_state, DataChunk &output);
	// Returns the rows that the thread with `local_state` has scanned.
	idx_t CountScannedRows(const LocalTableFunctionState *local_state);

private:
	struct Reader {
		TableScanState state;
		DataChunk all_columns;
		// Null between two ranges.
		optional_ptr<RowGroup> row_group;
	};

	Reader &GetReader(const LocalTableFunctionState *local_state);
	bool StartNextRange(Reader &reader);

	ClientContext &context;
	RowGroupCollection &collection;
	const TransactionData transaction;
	const optional_ptr<TableFilterSet> filters;
	const vector<ScanRange> ranges;
	vector<StorageIndex> columns;
	vector<LogicalType> types;
	// The indexes of the `columns` that the scan returns.
	vector<column_t> projection;
	atomic<idx_t> next_range_index {0};
	// Guards `readers`.
	mutex lock;
	unordered_map<const LocalTableFunctionState *, Reader> readers;
};

} // namespace pailfs
