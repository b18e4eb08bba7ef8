#include "reuse/partial_operators.hpp"

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "duckdb/common/vector/sequence_vector.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/storage/buffer_manager.hpp"

namespace pailfs {
namespace {

constexpr auto JOINED_ROWS_NAME = "PAILFS_JOINED_ROWS";
constexpr auto PARTIAL_AGGREGATE_NAME = "PAILFS_PARTIAL_AGGREGATE";
// A thread's hash table cannot spill, so it is emptied at this size.
constexpr idx_t MAX_GROUP_COUNT = 32768;

struct CollectedRows : GlobalSinkState {
	CollectedRows(ClientContext &context, const vector<LogicalType> &types)
	    : rows(BufferManager::GetBufferManager(context), types) {
	}

	mutex rows_lock;
	// Can spill. A partial aggregate puts here only what exceeds its budget.
	ColumnDataCollection rows;
	ReuseKey digest {};
	rust::Vec<uint8_t> encoded_rows;
};

struct ReadPosition : GlobalSourceState {
	rust::Slice<const uint8_t> encoded_rows;
	ColumnDataScanState scan;
};

// A parallel sink, which then returns its CollectedRows.
struct PhysicalPartialOperator : PhysicalOperator {
	PhysicalPartialOperator(PhysicalPlan &plan, LogicalPartialOperator &source, PhysicalOperator &child)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, source.types, source.estimated_cardinality),
	      query(source.query) {
		children.push_back(child);
	}
	bool IsSink() const override {
		return true;
	}
	bool ParallelSink() const override {
		return true;
	}
	bool IsSource() const override {
		return true;
	}
	OrderPreservationType SourceOrder() const override {
		return OrderPreservationType::NO_ORDER;
	}
	unique_ptr<GlobalSinkState> GetGlobalSinkState(ClientContext &context) const override {
		return make_uniq<CollectedRows>(context, types);
	}
	unique_ptr<GlobalSourceState> GetGlobalSourceState(ClientContext &) const override {
		auto position = make_uniq<ReadPosition>();
		auto &collected = sink_state->Cast<CollectedRows>();
		position->encoded_rows = {collected.encoded_rows.data(), collected.encoded_rows.size()};
		collected.rows.InitializeScan(position->scan, ColumnDataScanProperties::DISALLOW_ZERO_COPY);
		return std::move(position);
	}
	SourceResultType GetDataInternal(ExecutionContext &, DataChunk &chunk, OperatorSourceInput &input) const override {
		auto &position = input.global_state.Cast<ReadPosition>();
		if (!position.encoded_rows.empty()) {
			position.encoded_rows = query->layout.DecodeRows(position.encoded_rows, chunk);
		} else if (!sink_state->Cast<CollectedRows>().rows.Scan(position.scan, chunk)) {
			return SourceResultType::FINISHED;
		}
		return SourceResultType::HAVE_MORE_OUTPUT;
	}

	const shared_ptr<PartialQuery> query;
};

struct PhysicalJoinedRows : PhysicalPartialOperator {
	PhysicalJoinedRows(PhysicalPlan &plan, LogicalJoinedRows &source, PhysicalOperator &child)
	    : PhysicalPartialOperator(plan, source, child), joined(query->joined_inputs[source.input_index]) {
	}
	string GetName() const override {
		return JOINED_ROWS_NAME;
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		joined.rows.reset();
		PhysicalOperator::BuildPipelines(current, meta_pipeline);
	}
	SinkResultType Sink(ExecutionContext &, DataChunk &chunk, OperatorSinkInput &input) const override {
		RowEncoder encoder(chunk);
		string bytes;
		std::vector<size_t> row_ends;
		for (idx_t row = 0; row < chunk.size(); row++) {
			encoder.AppendRow(row, bytes);
			row_ends.push_back(bytes.size());
		}
		auto &collected = input.global_state.Cast<CollectedRows>();
		lock_guard<mutex> guard(collected.rows_lock);
		digest_row_set(collected.digest, GetSlice(bytes), {row_ends.data(), row_ends.size()});
		collected.rows.Append(chunk);
		return SinkResultType::NEED_MORE_INPUT;
	}
	SinkFinalizeType Finalize(Pipeline &, Event &, ClientContext &context,
	                          OperatorSinkFinalizeInput &input) const override {
		context.InterruptCheck();
		auto &collected = input.global_state.Cast<CollectedRows>();
		JoinedInput::Rows rows {collected.digest, {}};
		if (collected.rows.Count() == 1 && !joined.bounds.empty()) {
			for (auto &chunk : collected.rows.Chunks()) {
				for (auto &column : chunk.data) {
					rows.only_row.push_back(column.GetValue(0));
				}
			}
		}
		joined.rows = std::move(rows);
		return SinkFinalizeType::READY;
	}

	JoinedInput &joined;
};

// Aggregates the rows of one unit at a time.
class UnitAggregator : public LocalSinkState {
public:
	UnitAggregator(ClientContext &context, const PartialQuery &query, const vector<LogicalType> &input_types,
	               CollectedRows &overflow)
	    : context(context), query(query), input_types(input_types), overflow(overflow) {
	}

	void AddChunk(DataChunk &chunk) {
		if (IsInUnit(chunk.data.back())) {
			AddRows(chunk);
			return;
		}
		auto row_ids = chunk.data.back().Values<row_t>();
		auto is_in_unit = [&](idx_t row) {
			return uint64_t(row_ids[row].GetValue()) - unit.first_row < unit.end_row - unit.first_row;
		};
		// An operator that buffers small chunks can join rows of several units.
		for (idx_t start = 0, end = 0; start < chunk.size(); start = end) {
			if (!is_in_unit(start)) {
				FlushUnit();
				unit = (*query.execution)->find_unit(uint64_t(row_ids[start].GetValue()));
			}
			while (end < chunk.size() && is_in_unit(end)) {
				end++;
			}
			if (end == start) {
				throw InvalidInputException("pailfs: a scan for a partial aggregate has returned the unselected row %d",
				                            row_ids[start].GetValue());
			}
			if (end - start == chunk.size()) {
				AddRows(chunk);
				return;
			}
			DataChunk run;
			run.InitializeEmpty(input_types);
			run.Slice(chunk, start, end);
			AddRows(run);
		}
	}

	void FlushUnit() {
		if (input_count == 0) {
			return;
		}
		auto group_count = aggregator->CountGroups();
		bytes.clear();
		aggregator->TakeRows(bytes);
		if ((*query.execution)->add_rows(unit.index, GetSlice(bytes), std::exchange(input_count, 0), group_count)) {
			return;
		}
		DataChunk rows;
		rows.Initialize(context, overflow.rows.Types());
		for (auto rest = GetSlice(bytes); !rest.empty(); rows.Reset()) {
			rest = query.layout.DecodeRows(rest, rows);
			lock_guard<mutex> guard(overflow.rows_lock);
			overflow.rows.Append(rows);
		}
	}

private:
	// A fast check for the two kinds of vector that a scan returns. False for any other.
	bool IsInUnit(const Vector &row_ids) const {
		// Negative if a row id is outside.
		int64_t distances = 0;
		auto add_row_id = [&](int64_t id) {
			distances |= (id - int64_t(unit.first_row)) | (int64_t(unit.end_row) - 1 - id);
		};
		if (row_ids.GetVectorType() == VectorType::SEQUENCE_VECTOR) {
			int64_t start = 0;
			int64_t increment = 0;
			SequenceVector::GetSequence(row_ids, start, increment);
			add_row_id(start);
			add_row_id(start + increment * int64_t(row_ids.size() - 1));
		} else if (row_ids.GetVectorType() == VectorType::FLAT_VECTOR) {
			std::for_each_n(FlatVector::GetData<row_t>(row_ids), row_ids.size(), add_row_id);
		} else {
			return false;
		}
		return distances >= 0;
	}

	void AddRows(DataChunk &rows) {
		if (!aggregator) {
			aggregator = make_uniq<PartialAggregator>(context, query.layout, query.scan_calls, input_types);
		}
		aggregator->AddChunk(rows);
		input_count += rows.size();
		if (aggregator->CountGroups() >= MAX_GROUP_COUNT) {
			FlushUnit();
		}
	}

	ClientContext &context;
	const PartialQuery &query;
	const vector<LogicalType> &input_types;
	CollectedRows &overflow;
	unique_ptr<PartialAggregator> aggregator;
	UnitRows unit {};
	idx_t input_count = 0;
	string bytes;
};

struct PhysicalPartialAggregate : PhysicalPartialOperator {
	using PhysicalPartialOperator::PhysicalPartialOperator;

	string GetName() const override {
		return PARTIAL_AGGREGATE_NAME;
	}
	InsertionOrderPreservingMap<string> ParamsToString() const override {
		InsertionOrderPreservingMap<string> parameters;
		// A profile shows every extension's operator as "Extension".
		parameters["Type"] = "Partial Aggregate";
		if (auto &execution = query->execution) {
			parameters["Reused Row Groups"] = to_string((*execution)->count_reused());
			parameters["Scanned Row Groups"] = to_string((*execution)->count_scanned());
		}
		return parameters;
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		query->execution.reset();
		PhysicalOperator::BuildPipelines(current, meta_pipeline);
	}
	unique_ptr<LocalSinkState> GetLocalSinkState(ExecutionContext &context) const override {
		auto &collected = sink_state->Cast<CollectedRows>();
		lock_guard<mutex> guard(collected.rows_lock);
		query->EnsureExecution(context.client);
		return make_uniq<UnitAggregator>(context.client, *query, children[0].get().types, collected);
	}
	SinkResultType Sink(ExecutionContext &, DataChunk &chunk, OperatorSinkInput &input) const override {
		input.local_state.Cast<UnitAggregator>().AddChunk(chunk);
		return SinkResultType::NEED_MORE_INPUT;
	}
	SinkCombineResultType Combine(ExecutionContext &, OperatorSinkCombineInput &input) const override {
		input.local_state.Cast<UnitAggregator>().FlushUnit();
		return SinkCombineResultType::FINISHED;
	}
	SinkFinalizeType Finalize(Pipeline &, Event &, ClientContext &context,
	                          OperatorSinkFinalizeInput &input) const override {
		// The pipelines of a cancelled query can end early.
		context.InterruptCheck();
		query->EnsureExecution(context);
		input.global_state.Cast<CollectedRows>().encoded_rows = query->FinishExecution(context);
		return SinkFinalizeType::READY;
	}
};

} // namespace

PhysicalOperator &LogicalJoinedRows::CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) {
	return planner.Make<PhysicalJoinedRows>(*this, planner.CreatePlan(*children[0]));
}

string LogicalJoinedRows::GetName() const {
	return JOINED_ROWS_NAME;
}

PhysicalOperator &LogicalPartialAggregate::CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) {
	return planner.Make<PhysicalPartialAggregate>(*this, planner.CreatePlan(*children[0]));
}

string LogicalPartialAggregate::GetName() const {
	return PARTIAL_AGGREGATE_NAME;
}

} // namespace pailfs
