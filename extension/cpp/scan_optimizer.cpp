#include "scan_optimizer.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "read_ahead.hpp"
#include "replica_pool.hpp"

namespace pailfs {
namespace {

// For ORDER BY ... LIMIT, DuckDB drops row groups by a minimum or maximum that can belong to a deleted row. Without
// `row_limit` it still scans them in that order, and the dynamic filter of the top-N skips them.
void ClearRowLimit(LogicalGet &scan) {
	if (!scan.row_group_order_options || !scan.row_group_order_options->row_limit.IsValid()) {
		return;
	}
	auto &old = *scan.row_group_order_options;
	scan.SetScanOrder(make_uniq<RowGroupOrderOptions>(old.column_idx, old.order_by, old.order_type, old.null_order,
	                                                  old.column_type, optional_idx(), old.row_group_offset,
	                                                  old.leading_null_group_offset));
}

void VisitScans(OptimizerExtensionInput &input, unique_ptr<LogicalOperator> &plan) {
	for (auto &child : plan->children) {
		VisitScans(input, child);
	}
	auto table = plan->type == LogicalOperatorType::LOGICAL_GET ? plan->Cast<LogicalGet>().GetTable() : nullptr;
	if (!table || !HasPailfsStorage(table->ParentCatalog().GetAttached())) {
		return;
	}
	ClearRowLimit(plan->Cast<LogicalGet>());
	if (auto replica = ReplicaPool::FindReplicaCatalog(table->ParentCatalog().GetAttached())) {
		replica->usage->RecordScan(plan->Cast<LogicalGet>());
	}
}

void OptimizeScans(OptimizerExtensionInput &input, unique_ptr<LogicalOperator> &plan) {
	VisitScans(input, plan);
	AdaptReadAheadDepth(input.context, *plan);
}

} // namespace

void RegisterScanOptimizer(DatabaseInstance &instance) {
	OptimizerExtension extension;
	extension.optimize_function = OptimizeScans;
	OptimizerExtension::Register(instance.config, extension);
}

} // namespace pailfs
