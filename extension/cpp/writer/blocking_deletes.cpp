#include "writer/blocking_deletes.hpp"

#include "duckdb/execution/operator/persistent/physical_delete.hpp"
#include "duckdb/execution/operator/persistent/physical_merge_into.hpp"
#include "duckdb/storage/data_table.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

struct BlockingState : LocalSinkState {
	std::shared_ptr<StorageLockKey> checkpoint_key;
	// Has the table's lock, which it releases before `checkpoint_key`.
	unique_ptr<LocalSinkState> stock_state;
};

class PhysicalBlockingDelete : public PhysicalDelete {
public:
	PhysicalBlockingDelete(PhysicalPlan &plan, PhysicalDelete &stock)
	    : PhysicalDelete(plan, stock.types, stock.tableref, stock.table, std::move(stock.bound_constraints),
		                 stock.row_id_index, stock.estimated_cardinality, stock.return_chunk, stock.return_columns) {
		children.push_back(stock.children[0]);
	}

	unique_ptr<LocalSinkState> GetLocalSinkState(ExecutionContext &context) const override {
		auto &transaction = DuckTransaction::Get(context.client, table.db);
		auto state = make_uniq<BlockingState>();
		state->checkpoint_key = static_cast<WriterManager &>(transaction.manager).BlockCheckpoints(transaction);
		state->stock_state = PhysicalDelete::GetLocalSinkState(context);
		return std::move(state);
	}
	SinkResultType Sink(ExecutionContext &context, DataChunk &chunk, OperatorSinkInput &input) const override {
		auto stock_input = UnwrapState(input);
		return PhysicalDelete::Sink(context, chunk, stock_input);
	}
	SinkCombineResultType Combine(ExecutionContext &context, OperatorSinkCombineInput &input) const override {
		auto stock_input = UnwrapState(input);
		return PhysicalDelete::Combine(context, stock_input);
	}

private:
	template <class INPUT>
	static INPUT UnwrapState(INPUT &input) {
		return {input.global_state, *static_cast<BlockingState &>(input.local_state).stock_state,
		        input.interrupt_state};
	}
};

} // namespace

PhysicalOperator &BlockCheckpointsDuringDeletes(PhysicalPlanGenerator &planner, PhysicalOperator &sink) {
	if (sink.type == PhysicalOperatorType::DELETE_OPERATOR) {
		return planner.Make<PhysicalBlockingDelete>(sink.Cast<PhysicalDelete>());
	}
	if (sink.type == PhysicalOperatorType::MERGE_INTO) {
		for (auto &action : sink.Cast<PhysicalMergeInto>().actions) {
			if (action->op) {
				action->op = BlockCheckpointsDuringDeletes(planner, *action->op);
			}
		}
	}
	return sink;
}

} // namespace pailfs
