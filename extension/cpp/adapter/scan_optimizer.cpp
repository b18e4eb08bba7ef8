#include "adapter/scan_optimizer.hpp"

#include "adapter/file_system.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "tuning/lookup_prefetch.hpp"
#include "tuning/scan_prefetch.hpp"
#include "tuning/zone_partitions.hpp"
#include "workarounds/scan_pruning.hpp"

namespace pailfs {
namespace {

// Returns whether `plan` scans a table of a replica or a writer.
bool VisitScans(LogicalOperator &plan) {
	bool has_scan = false;
	for (auto &child : plan.children) {
		has_scan |= VisitScans(*child);
	}
	if (has_scan) {
		RestoreOffset(plan);
	}
	auto table = plan.type == LogicalOperatorType::LOGICAL_GET ? plan.Cast<LogicalGet>().GetTable() : nullptr;
	if (!table || !HasPailfsStorage(table->ParentCatalog().GetAttached())) {
		return has_scan;
	}
	ClearRowGroupPruning(plan.Cast<LogicalGet>());
	return true;
}

void OptimizeScans(OptimizerExtensionInput &input, unique_ptr<LogicalOperator> &plan) {
	VisitScans(*plan);
	MarkChangedColumns(*plan);
	AddScanPrefetch(*plan);
}

} // namespace

void RegisterScanOptimizer(DatabaseInstance &instance) {
	OptimizerExtension extension;
	extension.pre_optimize_function = [](OptimizerExtensionInput &, unique_ptr<LogicalOperator> &plan) {
		UseRegionsAsPartitions(*plan);
	};
	extension.optimize_function = OptimizeScans;
	OptimizerExtension::Register(instance.config, extension);
}

} // namespace pailfs
