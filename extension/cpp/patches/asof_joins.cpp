#include "patches/asof_joins.hpp"

#include "duckdb/execution/operator/join/physical_asof_join.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"

namespace pailfs {
namespace {

struct PhysicalSerialAsOfJoin : PhysicalAsOfJoin {
	using PhysicalAsOfJoin::PhysicalAsOfJoin;

	bool ParallelSource() const override {
		return false;
	}
	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		{
			annotated_lock_guard<annotated_mutex> guard(input.global_state.lock);
			input.global_state.PreventBlocking();
		}
		auto result = PhysicalAsOfJoin::GetDataInternal(context, chunk, input);
		// The task that the second search finds always returns rows, since none of its rows has a match.
		return chunk.size() > 0 ? result : PhysicalAsOfJoin::GetDataInternal(context, chunk, input);
	}
};

struct LogicalSerialAsOfJoin : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		auto &join = children[0]->Cast<LogicalComparisonJoin>();
		auto &stock = planner.CreatePlan(*children[0]);
		if (stock.type != PhysicalOperatorType::ASOF_JOIN) {
			return stock;
		}
		join.conditions = std::move(stock.Cast<PhysicalAsOfJoin>().conditions);
		return planner.Make<PhysicalSerialAsOfJoin>(join, stock.children[0], stock.children[1], vector<column_t>(),
		                                            vector<column_t>());
	}
	vector<ColumnBinding> GetColumnBindings() override {
		return children[0]->GetColumnBindings();
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}
	bool SupportSerialization() const override {
		return false;
	}
};

} // namespace

bool IsOuterAsOfJoin(LogicalOperator &plan) {
	return plan.type == LogicalOperatorType::LOGICAL_ASOF_JOIN &&
	       IsRightOuterJoin(plan.Cast<LogicalComparisonJoin>().join_type);
}

void CorrectAsOfJoins(unique_ptr<LogicalOperator> &plan) {
	if (dynamic_cast<LogicalSerialAsOfJoin *>(plan.get())) {
		return;
	}
	for (auto &child : plan->children) {
		CorrectAsOfJoins(child);
	}
	if (IsOuterAsOfJoin(*plan)) {
		auto wrapper = make_uniq<LogicalSerialAsOfJoin>();
		wrapper->AddChild(std::move(plan));
		plan = std::move(wrapper);
	}
}

} // namespace pailfs
