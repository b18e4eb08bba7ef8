// Tells the daemon which blocks a table scan will read next. See journal/scan-prefetch.md.
#pragma once

#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/transaction_data.hpp"
#include "tuning/missing_blocks.hpp"
#include "tuning/scanned_blocks.hpp"
#include "tuning/zone_scan.hpp"

#include <optional>

namespace pailfs {

class RowGroupCursor;

// Returns the blocks that a scan of `row_groups` with the columns and filters of `scan` needs from `node`, and that are
// not in DuckDB's memory.
MissingBlocks ListScanBlocks(ClientContext &context, TransactionData transaction,
                             const ParallelCollectionScanState &row_groups, TableScanState &scan,
                             SegmentNode<RowGroup> &node);

// The prefetch of one scan. All threads of that scan use it.
class ScanPrefetch {
public:
	// `is_drained` says whether the query reads all rows of the scan `input`.
	ScanPrefetch(const TableFunctionInitInput &input, const ZoneScan &zones, bool is_drained);
	~ScanPrefetch();

	// `batch_index` is that of the row group which the calling thread scans, with `local_state`.
	void PrefetchFrom(ClientContext &context, const TableScanBindData &bind_data,
	                  const LocalTableFunctionState *local_state, idx_t batch_index);

private:
	const ZoneScan &zones;
	const vector<ColumnIndex> columns;
	const optional_ptr<TableFilterSet> filters;
	const bool is_drained;
	// Guards the members below.
	mutex lock;
	std::optional<rust::Box<ScanWindow>> window;
	unique_ptr<RowGroupCursor> cursor;
	// The row group that each thread was last seen to scan.
	unordered_map<const LocalTableFunctionState *, idx_t> batch_indexes;
	ScannedBlocks scanned_blocks;
};

} // namespace pailfs
