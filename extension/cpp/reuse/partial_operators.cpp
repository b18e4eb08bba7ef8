#include "reuse/partial_operators.hpp"

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "duckdb/common/vector/sequence_vector.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "duckdb/parallel/pipeline.hpp"
#include "duckdb/storage/buffer_manager.hpp"

namespace pailfs {
namespace {

constexpr auto JOINED_ROWS_NAME = "PAILFS_JOINED_ROWS";
constexpr auto PARTIAL_AGGREGATE_NAME = "PAILFS_PARTIAL_AGGREGATE";
// A thread's hash table cannot spill, so it is emptied at this size, or once those of all threads could take this part
// of `memory_limit`.
constexpr idx_t MAX_GROUP_COUNT = 32768;
constexpr idx_t MEMORY_DIVISOR = 16;

struct CollectedRows : GlobalSinkState {
	CollectedRows(ClientContext &context, const vector<LogicalType> &types)
	    : rows(BufferManager::GetBufferManager(context), types) {
	}

	mutex rows_lock;
	ColumnDataCollection rows;
	ReuseKey digest {};
};

struct ReadPosition : GlobalSourceState {
	ColumnDataScanState scan;
};

struct PhysicalPartialOperator : PhysicalOperator {
	PhysicalPartialOperator(PhysicalPlan &plan, LogicalPartialOperator &source, PhysicalOperator &child)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, source.types, source.estimated_cardinality),
	      query(source.query) {
		children.push_back(child);
	}
	bool IsSource() const override {
		return true;
	}
	OrderPreservationType SourceOrder() const override {
		return OrderPreservationType::NO_ORDER;
	}

	const shared_ptr<PartialQuery> query;
};

// A parallel sink, which then returns its CollectedRows.
struct PhysicalJoinedRows : PhysicalPartialOperator {
	PhysicalJoinedRows(PhysicalPlan &plan, LogicalJoinedRows &source, PhysicalOperator &child)
	    : PhysicalPartialOperator(plan, source, child), joined(query->joined_inputs[source.input_index]) {
	}
	string GetName() const override {
		return JOINED_ROWS_NAME;
	}
	bool IsSink() const override {
		return true;
	}
	bool ParallelSink() const override {
		return true;
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		joined.rows.reset();
		PhysicalOperator::BuildPipelines(current, meta_pipeline);
	}
	unique_ptr<GlobalSinkState> GetGlobalSinkState(ClientContext &context) const override {
		return make_uniq<CollectedRows>(context, types);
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
		if (collected.rows.Count() > joined.max_row_count) {
			return SinkFinalizeType::READY;
		}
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
	unique_ptr<GlobalSourceState> GetGlobalSourceState(ClientContext &) const override {
		auto position = make_uniq<ReadPosition>();
		auto &rows = sink_state->Cast<CollectedRows>().rows;
		rows.InitializeScan(position->scan, ColumnDataScanProperties::DISALLOW_ZERO_COPY);
		return std::move(position);
	}
	SourceResultType GetDataInternal(ExecutionContext &, DataChunk &chunk, OperatorSourceInput &input) const override {
		auto has_rows =
		    sink_state->Cast<CollectedRows>().rows.Scan(input.global_state.Cast<ReadPosition>().scan, chunk);
		return has_rows ? SourceResultType::HAVE_MORE_OUTPUT : SourceResultType::FINISHED;
	}

	JoinedInput &joined;
};

// What the threads of one execution share, apart from `PartialQuery::execution`.
struct AggregationState : GlobalOperatorState {
	mutex execution_lock;
	// The number of threads that have rows in their hash table.
	atomic<idx_t> unflushed_count {0};
};

struct FinishedRows : GlobalSourceState {
	std::optional<rust::Vec<uint8_t>> bytes;
	rust::Slice<const uint8_t> unread_bytes;
};

// Aggregates the rows of one slice at a time.
class SliceAggregator : public OperatorState {
public:
	SliceAggregator(ClientContext &context, const PartialQuery &query, const vector<LogicalType> &input_types,
	                AggregationState &shared)
	    : context(context), query(query), input_types(input_types), shared(shared),
	      max_table_bytes(BufferManager::GetBufferManager(context).GetMaxMemory() / MEMORY_DIVISOR /
		                  context.db->NumberOfThreads()) {
	}

	// Calls `add_rows` unless overflow rows remain, and fills `output` with the next ones. Returns whether any remain.
	template <class FUNCTION>
	bool StreamOverflow(DataChunk &output, FUNCTION add_rows) {
		if (unread_overflow.empty()) {
			overflow.clear();
			add_rows();
			unread_overflow = GetSlice(overflow);
		}
		if (!unread_overflow.empty()) {
			unread_overflow = query.layout.DecodeRows(unread_overflow, output);
		}
		return !unread_overflow.empty();
	}

	void AddChunk(DataChunk &chunk) {
		if (IsInSlice(chunk.data.back())) {
			AddRows(chunk);
			return;
		}
		auto row_ids = chunk.data.back().Values<row_t>();
		auto is_in_slice = [&](idx_t row) {
			return uint64_t(row_ids[row].GetValue()) - slice.first_row < slice.end_row - slice.first_row;
		};
		// An operator that buffers small chunks can join rows of several slices.
		for (idx_t start = 0, end = 0; start < chunk.size(); start = end) {
			if (!is_in_slice(start)) {
				FlushSlice();
				slice = (*query.execution)->find_slice(uint64_t(row_ids[start].GetValue()));
			}
			while (end < chunk.size() && is_in_slice(end)) {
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

	void FlushSlice() {
		if (input_count == 0) {
			return;
		}
		auto group_count = aggregator->CountGroups();
		bytes.clear();
		aggregator->TakeRows(bytes);
		if (!(*query.execution)->add_rows(slice, GetSlice(bytes), std::exchange(input_count, 0), group_count)) {
			overflow += bytes;
		}
		shared.unflushed_count--;
	}

private:
	// A fast check for the two kinds of vector that a scan returns. False for any other.
	bool IsInSlice(const Vector &row_ids) const {
		// Negative if a row id is outside.
		int64_t distances = 0;
		auto add_row_id = [&](int64_t id) {
			distances |= (id - int64_t(slice.first_row)) | (int64_t(slice.end_row) - 1 - id);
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
		if (input_count == 0) {
			shared.unflushed_count++;
		}
		input_count += rows.size();
		if (aggregator->CountRowBytes() > max_table_bytes) {
			FlushSlice();
			// An emptied table keeps some of its memory.
			aggregator.reset();
		} else if (aggregator->CountGroups() >= MAX_GROUP_COUNT) {
			FlushSlice();
		}
	}

	ClientContext &context;
	const PartialQuery &query;
	const vector<LogicalType> &input_types;
	AggregationState &shared;
	const idx_t max_table_bytes;
	unique_ptr<PartialAggregator> aggregator;
	IndexedRows slice {};
	idx_t input_count = 0;
	string bytes;
	// The rows that exceed the execution's budget.
	string overflow;
	rust::Slice<const uint8_t> unread_overflow;
};

// Whether an operator or the sink has ended a pipeline with the sink of `pipeline` before its source was exhausted, as
// a LIMIT or a join with an empty build side does. PipelineExecutor::FinishProcessing records that only in this flag.
bool HasStoppedEarly(Pipeline &pipeline) {
	auto &sink = *pipeline.GetSink()->sink_state;
	annotated_lock_guard<annotated_mutex> guard(sink.lock);
	return !sink.CanBlock();
}

// Like an outer join, it is both an operator and, after all input, a source. The operator passes on the rows that
// exceed the budget, so those are aggregated in parallel and never stored. The source returns all other rows.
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
			parameters["Scanned Rows"] = to_string((*execution)->count_scanned_rows());
		}
		return parameters;
	}
	bool ParallelOperator() const override {
		return true;
	}
	bool RequiresFinalExecute() const override {
		return true;
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		query->execution.reset();
		vector<shared_ptr<Pipeline>> earlier_pipelines;
		meta_pipeline.GetPipelines(earlier_pipelines, false);
		PhysicalOperator::BuildPipelines(current, meta_pipeline);
		meta_pipeline.CreateChildPipeline(current, *this, *earlier_pipelines.back());
	}
	vector<const_reference<PhysicalOperator>> GetSources() const override {
		auto sources = children[0].get().GetSources();
		sources.push_back(*this);
		return sources;
	}
	unique_ptr<GlobalOperatorState> GetGlobalOperatorState(ClientContext &) const override {
		return make_uniq<AggregationState>();
	}
	unique_ptr<OperatorState> GetOperatorState(ExecutionContext &context) const override {
		auto &shared = op_state->Cast<AggregationState>();
		lock_guard<mutex> guard(shared.execution_lock);
		query->EnsureExecution(context.client);
		return make_uniq<SliceAggregator>(context.client, *query, children[0].get().types, shared);
	}
	OperatorResultType Execute(ExecutionContext &, DataChunk &input, DataChunk &chunk, GlobalOperatorState &,
	                           OperatorState &state) const override {
		auto &aggregator = state.Cast<SliceAggregator>();
		auto has_more_rows = aggregator.StreamOverflow(chunk, [&] { aggregator.AddChunk(input); });
		return has_more_rows ? OperatorResultType::HAVE_MORE_OUTPUT : OperatorResultType::NEED_MORE_INPUT;
	}
	OperatorFinalizeResultType FinalExecute(ExecutionContext &, DataChunk &chunk, GlobalOperatorState &,
	                                        OperatorState &state) const override {
		auto &aggregator = state.Cast<SliceAggregator>();
		auto has_more_rows = aggregator.StreamOverflow(chunk, [&] { aggregator.FlushSlice(); });
		return has_more_rows ? OperatorFinalizeResultType::HAVE_MORE_OUTPUT : OperatorFinalizeResultType::FINISHED;
	}
	unique_ptr<GlobalSourceState> GetGlobalSourceState(ClientContext &) const override {
		return make_uniq<FinishedRows>();
	}
	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		auto &rows = input.global_state.Cast<FinishedRows>();
		if (!rows.bytes) {
			// The pipelines of a cancelled query can end early.
			context.client.InterruptCheck();
			// The result then needs none of the missing rows, but a partial does.
			auto has_all_input = !HasStoppedEarly(*context.pipeline);
			if (has_all_input && op_state->Cast<AggregationState>().unflushed_count != 0) {
				throw InvalidInputException("pailfs: a thread has not flushed the rows of its partial aggregate");
			}
			query->EnsureExecution(context.client);
			rows.bytes = query->FinishExecution(context.client, has_all_input);
			rows.unread_bytes = {rows.bytes->data(), rows.bytes->size()};
		}
		if (rows.unread_bytes.empty()) {
			return SourceResultType::FINISHED;
		}
		rows.unread_bytes = query->layout.DecodeRows(rows.unread_bytes, chunk);
		return SourceResultType::HAVE_MORE_OUTPUT;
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
