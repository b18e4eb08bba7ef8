// Reads the tasks of an EqualityPlan on one thread.
#pragma once

#include "reuse/equality_plan.hpp"

namespace pailfs {

class EqualityReader {
public:
	explicit EqualityReader(EqualityPlan &plan);

	// Leaves `output` empty only once the plan has ended.
	void ReadChunk(DataChunk &output);
	// Returns the batch of the last chunk.
	idx_t GetBatchIndex() const {
		return task.batch_index;
	}
	// Adds what this thread has read to the `metrics` of the scan.
	void AddMetrics(OperatorMetrics &metrics) const;

private:
	// A piece is the matching rows of one scanned vector, or up to a vector of the matches of an index or a search.
	// These four put the next one, which can be empty, into `piece`, or return false at the end of the task or the
	// range.
	bool ReadPiece();
	bool ScanVector(RowGroup &row_group);
	bool ReadMatches(const RowGroupPlan &row_group, idx_t end_row);
	bool ReadSearchedRows(const RowGroupPlan &row_group);

	// Starts a range that has no index. Returns false if it has no match.
	bool StartUnindexedRange(SegmentNode<RowGroup> &node, idx_t start, idx_t end);
	// Removes the deleted rows from `piece_rows`. If it does, `visible_matches` has the positions of the others.
	void RemoveDeletedRows(RowGroup &row_group);
	// Reads the columns of `piece_rows` into `piece`, and filters it.
	void ReadRows(const RowGroupPlan &row_group);
	bool StartRowGroup(const RowGroupPlan &row_group);
	void ReadColumn(const RowGroupPlan &row_group, idx_t position);
	void ReadUncopiedColumn(RowGroup &row_group, idx_t position);
	void ApplyFilters(idx_t row_count);

	EqualityPlan &plan;
	TableScanState scan_state;
	EqualityTask task;
	// The current row group of `task`, and its current range.
	idx_t row_group_index = 0, range_index = 0;
	bool is_range_started = false;
	// The matches of the current row group, and the first one that has not been read.
	rust::Vec<RowMatch> matches;
	idx_t match_index = 0;
	// Set if the current range is read by a search of its key column: its matches, and the first that has not been
	// read.
	std::optional<vector<idx_t>> searched_rows;
	idx_t search_index = 0;
	// For each row of an index's piece: its match, its row, and a column's integer.
	vector<RowMatch> piece_matches;
	vector<idx_t> piece_rows;
	vector<int64_t> integers;
	SelectionVector visible_matches {STANDARD_VECTOR_SIZE};
	// Pins the blocks into which fetched strings point.
	std::optional<ColumnFetchState> fetch_state;
	DataChunk piece;
	bool is_piece_pending = false;
	// The columns of `piece` that the scan returns.
	vector<column_t> projection;
	// A chunk combines at most this many pieces. It starts at 1 if the query can end early, and doubles.
	idx_t max_piece_count;
	idx_t read_match_count = 0, row_group_count = 0;
};

} // namespace pailfs
