#include "adapter/scan_optimizer.hpp"

#include "adapter/table_scan.hpp"
#include "common/stock_scan.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/planner/operator/logical_prepare.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "patches/asof_joins.hpp"
#include "patches/clustered_aggregates.hpp"
#include "patches/interval_functions.hpp"
#include "patches/local_time_bounds.hpp"
#include "patches/recursive_joins.hpp"
#include "patches/sampled_row_numbers.hpp"
#include "patches/scan_pruning.hpp"
#include "patches/truncation_bounds.hpp"
#include "patches/unplanned_subqueries.hpp"
#include "patches/windowed_quantiles.hpp"
#include "patches/wrong_expressions.hpp"
#include "patches/wrong_statistics.hpp"
#include "reuse/extreme_bounds.hpp"
#include "reuse/partial_aggregates.hpp"
#include "tuning/index_descent.hpp"
#include "tuning/lookup_prefetch.hpp"
#include "tuning/zone_partitions.hpp"
#include "writer/scanned_tables.hpp"

namespace pailfs {
namespace {

bool IsVolumeScan(LogicalOperator &plan) {
	auto table = plan.type == LogicalOperatorType::LOGICAL_GET ? plan.Cast<LogicalGet>().GetTable() : nullptr;
	return table && HasPailfsStorage(table->ParentCatalog().GetAttached());
}

// Without the optimizer, DuckDB prunes no row group and uses no index, but does not call CorrectAsOfJoins either.
void CheckOptimizerExtensions(PlannerExtensionInput &input, BoundStatement &statement) {
	if (!statement.plan) {
		return;
	}
	if (!Settings::Get<EnableOptimizerSetting>(input.context)) {
		if (ContainsOperator(*statement.plan, IsOuterAsOfJoin) && ContainsOperator(*statement.plan, IsVolumeScan)) {
			throw InvalidInputException("pailfs: an ASOF RIGHT or FULL join can lose rows while enable_optimizer is "
			                            "false; run SET enable_optimizer = true");
		}
	} else if (DBConfig::GetConfig(input.context).IsOptimizerDisabled(OptimizerType::EXTENSION) &&
	           ContainsOperator(*statement.plan, IsVolumeScan)) {
		throw InvalidInputException("pailfs: disabled_optimizers contains 'extension', without which DuckDB can return "
		                            "wrong rows from a volume; remove it from that setting");
	}
}

template <class FUNCTION>
void ReplaceStatistics(FUNCTION &table_scan) {
	table_scan.statistics_extended = GetReliableStatistics;
	table_scan.supports_pushdown_type = HasReliableSegmentStatistics;
	table_scan.pushdown_expression = CanFilterByStatistics;
	table_scan.pushdown_complex_filter = AddScanBounds;
	table_scan.get_partition_stats = [](ClientContext &context, GetPartitionStatsInput &input) {
		auto partitions = ListPartitions(context, input);
		MarkInfiniteBoundsInexact(partitions);
		return partitions;
	};
}

// Runs before the optimizers. Returns whether `plan` scans a table of a replica or a writer.
bool PrepareScans(ClientContext &context, LogicalOperator &plan) {
	if (IsVolumeScan(plan) && plan.Cast<LogicalGet>().function.function == GetStockScan().function) {
		ReplaceStatistics(plan.Cast<LogicalGet>().function);
		// The optimizer can answer from statistics, and remove the scan.
		RecordTableScan(context, plan.Cast<LogicalGet>().GetTable()->GetStorage());
		return true;
	}
	bool has_scan = false;
	for (auto subplan : ListSubplans(plan)) {
		has_scan |= PrepareScans(context, subplan);
	}
	if (!has_scan) {
		return false;
	}
	PreventOffsetPruning(plan);
	HideRowNumbersOfSample(plan);
	// The plan depends on the current statistics. DuckDB sets this flag only for a PREPARE outside an EXPLAIN.
	if (plan.type == LogicalOperatorType::LOGICAL_PREPARE) {
		plan.Cast<LogicalPrepare>().prepared->properties.always_require_rebind = true;
	}
	return true;
}

// The copy of a scan, as in an inlined CTE, gets its callbacks from the system catalog.
void ReplaceStatisticsOfCopiedScans(DatabaseInstance &instance) {
	auto &entry = ExtensionLoader(instance, "pailfs").GetTableFunction(GetStockScan().name);
	entry.functions.ApplyToFunctions(RecordHostScan);
	entry.functions.ApplyToFunctions(ReplaceStatistics<TableFunction>);
	// PreventMergesOfSelfJoins and HideWrongRowCounts do not see the copies.
	entry.functions.ApplyToFunctions([](TableFunction &scan) {
		scan.verify_serialization = false;
		scan.cardinality = EstimateRowCount;
	});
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
	RemoveZeroOffset(plan);
	// A copied scan of any database has this callback.
	if (plan.type == LogicalOperatorType::LOGICAL_GET &&
	    plan.Cast<LogicalGet>().function.supports_pushdown_type == HasReliableSegmentStatistics) {
		PreserveProjection(plan.Cast<LogicalGet>());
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
	BoundExtremes(input.context, *plan);
	MarkChangedColumns(*plan);
	PreventClusteredUpdates(*plan);
	ReusePartialAggregates(input.optimizer, *plan);
	WrapTableScans(*plan);
	PreventRecursiveMergeJoins(*plan);
	CorrectWindowedQuantiles(input.context, *plan);
	CorrectAsOfJoins(plan);
}

} // namespace

void RegisterScanOptimizer(DatabaseInstance &instance) {
	OptimizerExtension extension;
	extension.optimize_function = OptimizeScans;
	OptimizerExtension::Register(instance.config, extension);
	PlannerExtension check;
	check.pre_bind_function = [](PlannerExtensionInput &input, SQLStatement &) { RecordBindingStart(input.binder); };
	// Not a `pre_optimize_function`: with one, DuckDB pushes no filter into the input of a lateral join.
	check.post_bind_function = [](PlannerExtensionInput &input, BoundStatement &statement) {
		CheckOptimizerExtensions(input, statement);
		if (statement.plan) {
			CorrectExpressions(input.context, *statement.plan);
			PreventMergesOfSelfJoins(*statement.plan);
			HideWrongRowCounts(*statement.plan);
			PrepareScans(input.context, *statement.plan);
			if (!Settings::Get<EnableOptimizerSetting>(input.context)) {
				PreventRecursiveMergeJoins(*statement.plan);
				PreventClusteredUpdates(*statement.plan);
			}
		}
	};
	PlannerExtension::Register(instance.config, check);
	ReplaceStatisticsOfCopiedScans(instance);
	DisableVariantCastStatistics(instance);
	RegisterIntervalFunction(instance);
	RegisterLocalTimeFunction(instance);
}

} // namespace pailfs
