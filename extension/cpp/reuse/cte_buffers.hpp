// The buffers of a plan's materialized CTE. DuckDB creates them with the plan, and they refer to that connection. So
// each execution of a template gets its own.
#pragma once

#include "common.hpp"
#include "duckdb/execution/operator/scan/physical_column_data_scan.hpp"
#include "duckdb/execution/operator/set/physical_cte.hpp"

namespace pailfs {

class CteBuffers {
public:
	// `cte` must have an exchange, and no side effect.
	explicit CteBuffers(PhysicalCTE &cte);

	// Does what DuckDB's physical planner does.
	void CreateBuffers(ClientContext &context);
	// To be called after the states of all operators have been destroyed.
	void DestroyBuffers();

private:
	PhysicalCTE &cte;
	const vector<LogicalType> types;
	const OrderPreservationType source_order;
	vector<reference<PhysicalColumnDataScan>> scans;
};

} // namespace pailfs
