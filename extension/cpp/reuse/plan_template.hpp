// A physical plan that statements with different slot values execute one after another, on any connection.
//
// It embeds the statistics of one replica at one version, and is valid only there. It must not refer to the connection
// that has planned it, so its operators and its functions' bind data are on an allowlist.
#pragma once

#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "duckdb/planner/planner.hpp"
#include "reuse/cte_buffers.hpp"
#include "reuse/slot_predicates.hpp"

namespace pailfs {

class PlanTemplate {
public:
	// Optimizes the bound plan of `planner`, whose slots have `values`. Can throw an error that DuckDB would not.
	PlanTemplate(Planner &planner, const vector<Value> &values);

	// Whether `data` is DuckDB's own plan for the statement, and so can run even if it is not reusable.
	bool IsStockPlan() const {
		return predicates.IsEmpty();
	}
	// Whether a value that the optimizer has not seen could have changed another scan, or the order of joins.
	bool NeedsComparison() const {
		return !IsStockPlan() && scans.size() > 1;
	}
	// Whether the filled plan scans the tables of `stock_plan` in the same order, and filters the large ones as well.
	bool HasScansOf(PhysicalPlan &stock_plan) const;
	// Returns a hash of what HasScansOf compares in the filled plan.
	hash_t HashScans() const;

	// Prepares an execution. Returns false if DuckDB would plan `values` differently.
	bool FillValues(ClientContext &context, const vector<Value> &values);
	// Removes all that an execution has left in the plan.
	void ClearExecution();
	// Returns an upper estimate.
	idx_t EstimateBytes() const;

	const SlotPredicates predicates;
	PreparedStatementData data {StatementType::SELECT_STATEMENT};
	bool is_reusable = false;

private:
	struct Scan {
		PhysicalTableScan &scan;
		// With the opaque calls. Null if the scan has no filter.
		unique_ptr<TableFilterSet> filters;
		ScanStatistics statistics;
	};

	vector<reference<PhysicalOperator>> operators;
	vector<Scan> scans;
	vector<CteBuffers> ctes;
	idx_t expression_count = 0;
};

// Completes `data` with the plan of `planner`, as DuckDB does after it has optimized that plan.
void CreatePhysicalPlan(Planner &planner, PreparedStatementData &data);

} // namespace pailfs
