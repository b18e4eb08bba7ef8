// Decides for each row group of an equality scan how it is read. See journal/equality-index.md.
//
// The plan claims row groups from DuckDB's own scan state, in order, while they need no block that is not in memory.
// DuckDB's scan then continues with the remaining ones, so they get its read-ahead and the daemon's prefetch.
#pragma once

#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/transaction_data.hpp"
#include "reuse/content_keys.hpp"
#include "reuse/equality_entries.hpp"
#include "reuse/equality_filter.hpp"

#include <deque>

namespace pailfs {

struct RowGroupPlan {
	// Rows of the row group. It starts at a multiple of STANDARD_VECTOR_SIZE.
	struct Range {
		idx_t start, end;
		// If false, the range is scanned.
		bool is_indexed;
	};
	// The index if `position` is that of the key column, and otherwise a copy.
	struct Build {
		idx_t position;
		ReuseKey key;
	};

	SegmentNode<RowGroup> &node;
	vector<Range> ranges;
	// Null if the key column is the row id.
	IndexEntryPointer index;
	// The rows from which the index is built.
	idx_t indexed_row_count = 0;
	// By the position of the column. A column without a copy is read from DuckDB's storage.
	vector<CopyEntryPointer> copies;
	vector<Build> builds;
};

// Consecutive row groups, which one thread reads as one batch.
struct EqualityTask {
	idx_t batch_index = 0;
	vector<RowGroupPlan> row_groups;
};

// All threads of one scan share it.
class EqualityPlan {
public:
	// Returns null if DuckDB's scan, which has the global state `stock_state`, reads all row groups. `is_drained` says
	// whether the query reads all rows.
	static unique_ptr<EqualityPlan> TryCreate(ClientContext &context, const TableFunctionInitInput &input,
	                                          GlobalTableFunctionState &stock_state, bool is_drained,
	                                          const BuildCredit &credit);
	EqualityPlan(ClientContext &context, const TableFunctionInitInput &input, ParallelCollectionScanState &row_groups,
	             bool is_drained, ContentKeys content_keys, EqualityFilter filter, const BuildCredit &credit);

	// Returns nullopt once the plan has ended.
	std::optional<EqualityTask> ClaimTask();
	// Whether DuckDB's scan has row groups left. Valid once ClaimTask has returned nullopt.
	bool HasRemainder() const {
		return has_remainder;
	}
	// Whether the first tasks had all row groups.
	bool HasAllRowGroups() const {
		return thread_limit != NumericLimits<idx_t>::Maximum();
	}
	// Returns the number of tasks if the first ones had all row groups, and otherwise no limit.
	idx_t GetThreadLimit() const {
		return thread_limit;
	}
	ColumnKind GetColumnKind(RowGroup &row_group, idx_t position) const;
	// Builds and caches the entries that the plan has admitted for `row_group`.
	void BuildEntries(const RowGroupPlan &row_group);

	ClientContext &context;
	const TableFunctionInitInput input;
	const TransactionData transaction;
	RowGroupCollection &collection;
	const bool is_drained;
	const EqualityFilter filter;
	vector<StorageIndex> columns;
	vector<LogicalType> types;
	// The row groups so far that are read through an index.
	atomic<idx_t> indexed_count {0};

private:
	void PlanRowGroups();
	// Counts the indexes and copies of `tasks` as used.
	void RecordUses() const;
	// These return false if the row group needs a block that is not in memory.
	bool PlanRowGroup(RowGroupPlan &plan);
	bool CanScan(RowGroupPlan &plan);

	// Sets the index of `plan` if it is cached, and returns its cache key unless the row group can have none.
	std::optional<ContentKey> FindIndex(RowGroupPlan &plan, bool may_read);
	// Sets the ranges and the copies. Returns false if the row group should be scanned.
	bool PlanIndexedRead(RowGroupPlan &plan, const std::optional<ContentKey> &index_key);
	void PlanRanges(RowGroupPlan &plan) const;
	void RequestBuild(RowGroupPlan &plan, idx_t position, ContentKey key);
	bool IsColumnLoaded(RowGroup &row_group, idx_t position) const;

	const ContentKeys content_keys;
	const ReuseCache cache;
	idx_t thread_limit = NumericLimits<idx_t>::Maximum();
	// Guards the members below. DuckDB's scan uses `row_groups` only after the plan has ended.
	mutex lock;
	ParallelCollectionScanState &row_groups;
	rust::Box<ScanPolicy> policy;
	TableScanState scan_state;
	std::deque<EqualityTask> tasks;
	bool has_ended = false, has_remainder = false;
};

} // namespace pailfs
