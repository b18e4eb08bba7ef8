#include "patches/scan_pruning.hpp"

#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/optimizer/topn_optimizer.hpp"
#include "duckdb/planner/operator/logical_limit.hpp"
#include "duckdb/planner/operator/logical_order.hpp"
#include "duckdb/planner/operator/logical_top_n.hpp"
#include "duckdb/storage/table/row_group_reorderer.hpp"

namespace pailfs {
namespace {

// Moves the offset of `top_n` to a sort below it, which can spill, unless DuckDB would choose a top-N for that offset.
void SortForLargeOffset(LogicalTopN &top_n) {
	auto &input = top_n.children[0];
	auto sort = make_uniq<LogicalOrder>(vector<BoundOrderByNode>());
	for (auto &order : top_n.orders) {
		sort->orders.push_back(order.Copy());
	}
	sort->SetEstimatedCardinality(input->estimated_cardinality);
	auto limit = make_uniq<LogicalLimit>(BoundLimitNode::ConstantValue(NumericCast<int64_t>(top_n.limit)),
	                                     BoundLimitNode::ConstantValue(NumericCast<int64_t>(top_n.offset)));
	limit->AddChild(std::move(sort));
	if (!TopN::CanOptimize(*limit)) {
		limit->children[0]->AddChild(std::move(input));
		input = std::move(limit);
		top_n.offset = 0;
		top_n.unpruned_offset.SetInvalid();
	}
}

} // namespace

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
			SortForLargeOffset(top_n);
		}
	}
}

} // namespace pailfs
