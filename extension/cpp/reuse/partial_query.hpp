// What the scan and the operators of one partial aggregate share. It decides at each execution what is reused, so its
// plan can run again on a later version.
#pragma once

#include "pailfs-extension/src/partials/bridge.rs.h"
#include "reuse/partial_filters.hpp"
#include "reuse/partial_rows.hpp"
#include "reuse/reuse_cache.hpp"
#include "tuning/zone_scan.hpp"

namespace pailfs {

struct CachedAdmission : ReusedValue {
	rust::Box<PartialAdmission> state = create_partial_admission();
};

// An expression of one column of the scan, to which it refers as its input 0.
struct ColumnExpression {
	idx_t position;
	StorageIndex column;
	unique_ptr<Expression> expression;
};

// The condition `operand comparison value` of a join, as for `time >= (SELECT ...)`.
struct JoinBound {
	ColumnExpression operand;
	ExpressionType comparison;
	// Refers to the columns of the joined input by their index.
	unique_ptr<Expression> value;
};

// The build side of a join between the scan and the aggregate. A key covers its rows, so any plan can produce them.
struct JoinedInput {
	struct Rows {
		ReuseKey digest;
		// Empty unless there is exactly one row.
		vector<Value> only_row;
	};
	// Not empty if these are all conditions, and the join only filters. With one row, they then replace the digest.
	vector<JoinBound> bounds;
	// With more rows, the execution selects no row groups, and so the query backs off.
	idx_t max_row_count;
	// Set once the current execution has read all rows, unless they exceed `max_row_count`.
	std::optional<Rows> rows;
};

class PartialQuery : public RowGroupSelector {
public:
	// Returns the key of `base_key` and those of `filters` that are not a window, and moves the others to `windows`.
	static ReuseKey SeparateWindows(ClientContext &context, ZoneReader &reader, bool may_read, ReuseKey base_key,
	                                const vector<RangeFilter> &filters, vector<RangeFilter> &windows);

	std::optional<vector<ScanRange>> SelectRanges(ClientContext &context, TableFunctionInitInput &input,
	                                              ZoneReader &reader) override;
	// Gives the execution one unit with all rows, unless the scan has selected row groups.
	void EnsureExecution(ClientContext &context);
	// Returns all rows except those that `execution` has refused. Records the new partials if `has_all_input`.
	rust::Vec<uint8_t> FinishExecution(ClientContext &context, bool has_all_input) const;

	// Covers the operators, and all filters but `range_filters`.
	ReuseKey fragment_key {};
	// GetSettingsVersion before the statement was bound. With another one, nothing is reused or recorded.
	idx_t settings_version = 0;
	vector<RangeFilter> range_filters;
	vector<JoinedInput> joined_inputs;
	// The storage indexes of the scanned columns.
	std::vector<size_t> columns;
	PartialLayout layout;
	// The two stages of aggregation, for a PartialAggregator.
	Expressions scan_calls;
	Expressions merge_calls;
	std::shared_ptr<const CachedAdmission> admission;
	// Null from the start of an execution until that of its scan.
	unique_ptr<rust::Box<PartialExecution>> execution;
};

} // namespace pailfs
