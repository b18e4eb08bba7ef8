// Wraps DuckDB's table scan, to add stored indexes, zone maps, the prefetch of lookups and the prefetch of scans.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Wraps each scan of a replica's or a writer's table in `plan`.
void WrapTableScans(LogicalOperator &plan);

// `scan` is the table scan of the system catalog, from which DuckDB creates the copies of a scan.
void RecordHostScan(const TableFunction &scan);

} // namespace pailfs
