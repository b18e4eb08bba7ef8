// Reuses the partial aggregates of unchanged rows, across commits, checkpoints and sliding windows.
//
//   Aggregate(groups; f)               Aggregate(groups; merge of f's states)
//     filters, projections,      =>      PartialAggregate(the reused partials, and those of the scanned row groups)
//     joins to small inputs                filters, projections, joins to JoinedRows(the small inputs)
//       Scan                                 Scan(only the row groups that have no partial)
//
// `pailfs_duckdb::partials` has the terms and the invariants. See journal/partial-aggregates.md.
#pragma once

#include "common.hpp"
#include "duckdb/optimizer/optimizer.hpp"

namespace pailfs {

// To be called before `binder` binds a statement, since a bound function keeps the settings of that time.
void RecordBindingStart(Binder &binder);

// To be called after DuckDB's optimizers. The first plan of each query stays as it is.
void ReusePartialAggregates(Optimizer &optimizer, LogicalOperator &plan);

} // namespace pailfs
