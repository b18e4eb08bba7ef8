#include "adapter/scan_optimizer.hpp"

#include "adapter/table_scan.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "tuning/index_descent.hpp"
#include "tuning/lookup_prefetch.hpp"
#include "tuning/zone_partitions.hpp"
#include "workarounds/scan_pruning.hpp"

namespace pailfs {
namespace {

bool IsVolumeScan(LogicalOperator &plan) {
	auto table = plan.type == LogicalOperatorType::LOGICAL_GET ? plan.Cast<LogicalGet>().GetTable() : nullptr;
	return table && HasPailfsStorage(table->ParentCatalog().GetAttached());
}

bool HasVolumeScan(LogicalOperator &plan) {
	return IsVolumeScan(plan) ||
	       std::any_of(plan.children.begin(), plan.children.end(), [](auto &child) { return HasVolumeScan(*child); });
}

// Without the optimizer, DuckDB prunes no row group and uses no index.
void CheckOptimizerExtensions(PlannerExtensionInput &input, BoundStatement &statement) {
	if (DBConfig::GetConfig(input.context).IsOptimizerDisabled(OptimizerType::EXTENSION) &&
	    Settings::Get<EnableOptimizerSetting>(input.context) && statement.plan && HasVolumeScan(*statement.plan)) {
		throw InvalidInputException("pailfs: disabled_optimizers contains 'extension', without which DuckDB can return "
		                            "wrong rows from a volume; remove it from that setting");
	}
}

// Returns whether `plan` scans a table of a replica or a writer.
bool VisitScans(LogicalOperator &plan) {
	bool has_scan = false;
	for (auto &child : plan.children) {
		has_scan |= VisitScans(*child);
	}
	if (has_scan) {
		RestoreOffset(plan);
	}
	if (!IsVolumeScan(plan)) {
		return has_scan;
	}
	ClearRowGroupPruning(plan.Cast<LogicalGet>());
	return true;
}

void OptimizeScans(OptimizerExtensionInput &input, unique_ptr<LogicalOperator> &plan) {
	VisitScans(*plan);
	RemoveJoinFiltersOfLookups(*plan);
	MarkChangedColumns(*plan);
	WrapTableScans(*plan);
}

} // namespace

void RegisterScanOptimizer(DatabaseInstance &instance) {
	OptimizerExtension extension;
	extension.pre_optimize_function = [](OptimizerExtensionInput &, unique_ptr<LogicalOperator> &plan) {
		UseRegionsAsPartitions(*plan);
	};
	extension.optimize_function = OptimizeScans;
	OptimizerExtension::Register(instance.config, extension);
	PlannerExtension check;
	check.post_bind_function = CheckOptimizerExtensions;
	PlannerExtension::Register(instance.config, check);
}

} // namespace pailfs
