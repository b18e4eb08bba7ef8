#include "workarounds/scan_pruning.hpp"

#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"
#include "duckdb/storage/table/row_group_reorderer.hpp"

namespace pailfs {

void PreventOffsetPruning(LogicalOperator &plan) {
	if (plan.type != LogicalOperatorType::LOGICAL_LIMIT ||
	    plan.Cast<LogicalLimit>().offset_val.Type() == LimitNodeType::UNSET) {
		return;
	}
	// DuckDB prunes only through operators with one input, and not through an aggregate, which needs the partitions.
	auto input = &plan;
	while (input->children.size() == 1 && input->type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
		input = input->children[0].get();
	}
	if (input->type == LogicalOperatorType::LOGICAL_GET) {
		input->Cast<LogicalGet>().function.get_partition_stats = nullptr;
	}
}

void ClearRowGroupPruning(LogicalGet &scan) {
	// A scan that another optimizer has copied has the options only in its bind data.
	auto bind_data = dynamic_cast<TableScanBindData *>(scan.bind_data.get());
	if (bind_data && bind_data->order_options) {
		auto &old = *bind_data->order_options;
		scan.SetScanOrder(make_uniq<RowGroupOrderOptions>(old.column_idx, old.order_by, old.order_type, old.null_order,
		                                                  old.column_type));
	}
}

void RestoreOffset(LogicalOperator &ancestor) {
	if (ancestor.type == LogicalOperatorType::LOGICAL_LIMIT) {
		auto &limit = ancestor.Cast<LogicalLimit>();
		if (limit.unpruned_offset.IsValid()) {
			limit.offset_val = BoundLimitNode::ConstantValue(NumericCast<int64_t>(limit.unpruned_offset.GetIndex()));
		}
	} else if (ancestor.type == LogicalOperatorType::LOGICAL_TOP_N) {
		auto &top_n = ancestor.Cast<LogicalTopN>();
		if (top_n.unpruned_offset.IsValid()) {
			top_n.offset = top_n.unpruned_offset.GetIndex();
		}
	}
}

} // namespace pailfs
