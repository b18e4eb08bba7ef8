// Finds, for each table scan of a plan, conditions that a row must meet to affect the plan's result.
//
// It reads the bound plan. An optimized one would be wrong for later versions: the optimizer removes scans and derives
// filters from the statistics of the current rows.
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

namespace pailfs {

// A column is at least `low` and at most `high`. NULL stands for no limit.
struct ValueRange {
	Value low;
	Value high;
};

// A column is in one of `ranges`, and so is not NULL. The limits have the column's type.
struct ScanCondition {
	ColumnBinding column;
	vector<ValueRange> ranges;
};

using ScanVisitor = std::function<void(LogicalGet &scan, const vector<ScanCondition> &conditions)>;

// Calls `visit_scan` for every scan of a table in `plan`, which must be deterministic.
void VisitScanConditions(ClientContext &context, LogicalOperator &plan, const ScanVisitor &visit_scan);

} // namespace pailfs
