#include "patches/row_writes.hpp"

#include "duckdb/execution/operator/persistent/physical_merge_into.hpp"
#include "duckdb/execution/operator/persistent/physical_update.hpp"
#include "duckdb/storage/data_table.hpp"
#include "patches/generated_columns.hpp"
#include "patches/updates_beside_appends.hpp"
#include "private_members.hpp"
#include "replay/append_mode.hpp"
#include "replay/omitted_updates.hpp"

#include <bitset>

namespace pailfs {
namespace {

struct MatchedRows {
	mutex lock;
	// The key is the row id divided by STANDARD_VECTOR_SIZE.
	unordered_map<idx_t, std::bitset<STANDARD_VECTOR_SIZE>> flags;
};

// The actions of a MERGE share their matches. DuckDB drops all of their states before it executes the plan again.
class SharedMatches {
public:
	shared_ptr<MatchedRows> GetMatchedRows() {
		lock_guard<mutex> guard(lock);
		auto rows = current.lock();
		if (!rows) {
			current = rows = make_shared_ptr<MatchedRows>();
		}
		return rows;
	}

private:
	mutex lock;
	weak_ptr<MatchedRows> current;
};

struct StatementState : GlobalOperatorState {
	mutex lock;
	bool has_prepared_appends = false;
	shared_ptr<MatchedRows> matched_rows;
};

// The rows of the current input chunk that reach the sink.
struct ChunkState : OperatorState {
	SelectionVector selection;
	idx_t selected_count = 0;
	idx_t emitted_count = 0;
};

class PhysicalWritePreparation : public PhysicalOperator {
public:
	PhysicalWritePreparation(PhysicalPlan &plan, ClientContext &context, PhysicalOperator &sink, DataTable &table,
	                         shared_ptr<SharedMatches> matches)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, sink.children[0].get().types,
		                   sink.children[0].get().estimated_cardinality),
	      table(table), is_delete(sink.type == PhysicalOperatorType::DELETE_OPERATOR),
	      update(sink.type == PhysicalOperatorType::UPDATE ? &sink.Cast<PhysicalUpdate>() : nullptr),
	      matches(std::move(matches)) {
		children.push_back(sink.children[0]);
		if (update && !update->update_is_del_and_insert) {
			generated_columns = make_uniq<GeneratedColumnCheck>(context, *update);
		}
	}

	string GetName() const override {
		return "PAILFS_WRITE_PREPARATION";
	}
	bool ParallelOperator() const override {
		return !ReturnsReplacedRows();
	}
	PipelineExternalInputSupport GetExternalInputSupport() const override {
		return ParallelOperator() ? PipelineExternalInputSupport::SUPPORTED
		                          : PhysicalOperator::GetExternalInputSupport();
	}
	unique_ptr<GlobalOperatorState> GetGlobalOperatorState(ClientContext &) const override {
		auto state = make_uniq<StatementState>();
		state->matched_rows = matches->GetMatchedRows();
		return std::move(state);
	}
	unique_ptr<OperatorState> GetOperatorState(ExecutionContext &) const override {
		return make_uniq<ChunkState>();
	}

	OperatorResultType Execute(ExecutionContext &context, DataChunk &input, DataChunk &output,
	                           GlobalOperatorState &global_state, OperatorState &state) const override {
		auto &statement = global_state.Cast<StatementState>();
		auto is_in_place = update && !update->update_is_del_and_insert;
		if (!is_in_place && !is_delete) {
			PrepareAppends(context.client, statement);
		}
		if (!update && !is_delete) {
			output.Reference(input);
			return OperatorResultType::NEED_MORE_INPUT;
		}
		auto &chunk = state.Cast<ChunkState>();
		if (chunk.emitted_count == chunk.selected_count) {
			SelectFirstMatches(input.data.back(), statement, chunk);
		}
		if (is_in_place) {
			PrepareUpdates(context.client, input.data.back());
		}
		auto row_count = MinValue(chunk.selected_count - chunk.emitted_count, GetRowLimit(context.client));
		if (row_count == input.size()) {
			output.Reference(input);
		} else {
			output.Slice(input, SelectionVector(chunk.selection.data() + chunk.emitted_count, row_count), row_count);
		}
		if (is_in_place) {
			generated_columns->CheckRows(context.client, output);
		}
		chunk.emitted_count += row_count;
		return chunk.emitted_count < chunk.selected_count ? OperatorResultType::HAVE_MORE_OUTPUT
		                                                  : OperatorResultType::NEED_MORE_INPUT;
	}

private:
	bool ReturnsReplacedRows() const {
		return update && update->update_is_del_and_insert && update->return_chunk;
	}

	optional_ptr<LocalTableStorage> FindLocalRows(ClientContext &context) const {
		return GetLocalTables(LocalStorage::Get(context, table.db)).GetStorage(table);
	}

	// Only the first chunk precedes all of the sink's changes of the local rows, which any thread can make.
	void PrepareAppends(ClientContext &context, StatementState &statement) const {
		lock_guard<mutex> guard(statement.lock);
		if (std::exchange(statement.has_prepared_appends, true)) {
			return;
		}
		if (auto rows = FindLocalRows(context)) {
			PreventAppendsToWrittenRowGroups(*rows);
		}
	}

	static void SelectFirstMatches(Vector &row_ids, StatementState &statement, ChunkState &chunk) {
		chunk.selection.Initialize(row_ids.size());
		chunk.selected_count = chunk.emitted_count = 0;
		lock_guard<mutex> guard(statement.matched_rows->lock);
		for (auto entry : row_ids.Values<row_t>()) {
			auto row_id = NumericCast<idx_t>(entry.GetValue());
			auto is_matched =
			    statement.matched_rows->flags[row_id / STANDARD_VECTOR_SIZE][row_id % STANDARD_VECTOR_SIZE];
			if (!is_matched) {
				is_matched = true;
				chunk.selection.set_index(chunk.selected_count++, entry.GetIndex());
			}
		}
	}

	void PrepareUpdates(ClientContext &context, Vector &row_ids) const {
		idx_t start_row = 0;
		idx_t end_row = 0;
		for (auto entry : row_ids.Values<row_t>()) {
			auto row_id = NumericCast<idx_t>(entry.GetValue());
			if (row_id >= start_row && row_id < end_row) {
				continue;
			}
			auto tree = entry.GetValue() >= MAX_ROW_ID ? FindLocalRows(context)->GetCollection().GetRowGroups()
			                                           : table.GetRowGroupCollection()->GetRowGroups();
			auto node = tree->GetSegment(row_id);
			start_row = node->GetRowStart();
			end_row = node->GetRowEnd();
			for (auto column : update->columns) {
				DisableUpdateOmission(node->GetNode().GetRawColumnData(column.index));
			}
		}
	}

	// Returns the highest row count of the next output chunk.
	idx_t GetRowLimit(ClientContext &context) const {
		auto rows = ReturnsReplacedRows() ? FindLocalRows(context) : nullptr;
		if (!rows || rows->GetCollection().GetTotalRows() == 0) {
			return STANDARD_VECTOR_SIZE;
		}
		auto row_group_size = rows->GetCollection().GetRowGroupSize();
		return row_group_size - rows->GetCollection().GetRowGroup(-1)->count % row_group_size;
	}

	DataTable &table;
	const bool is_delete;
	// The sink, if that is an UPDATE.
	optional_ptr<PhysicalUpdate> update;
	unique_ptr<GeneratedColumnCheck> generated_columns;
	const shared_ptr<SharedMatches> matches;
};

PhysicalOperator &PrepareSink(ClientContext &context, PhysicalPlanGenerator &planner, PhysicalOperator &stock_sink,
                              DataTable &table, const shared_ptr<SharedMatches> &matches) {
	auto is_update = stock_sink.type == PhysicalOperatorType::UPDATE;
	auto &sink = is_update ? ExcludeCommitAppends(planner, stock_sink.Cast<PhysicalUpdate>()) : stock_sink;
	sink.children[0] = planner.Make<PhysicalWritePreparation>(context, sink, table, matches);
	return sink;
}

} // namespace

PhysicalOperator &AddWritePreparation(ClientContext &context, PhysicalPlanGenerator &planner, PhysicalOperator &sink,
                                      DataTable &table) {
	auto matches = make_shared_ptr<SharedMatches>();
	if (sink.type != PhysicalOperatorType::MERGE_INTO) {
		return PrepareSink(context, planner, sink, table, matches);
	}
	auto &merge = sink.Cast<PhysicalMergeInto>();
	ExcludeLocalAppends(context, merge, table);
	for (auto &action : merge.actions) {
		if (action->op) {
			action->op = PrepareSink(context, planner, *action->op, table, matches);
		}
	}
	return merge;
}

} // namespace pailfs
