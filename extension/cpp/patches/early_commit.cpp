#include "patches/early_commit.hpp"

#include "common/cancellation.hpp"
#include "duckdb/common/types/column/column_data_collection.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"
#include "patches/failed_commits.hpp"
#include "private_members.hpp"

#include <optional>

namespace pailfs {
namespace {

struct BufferedRows : GlobalSinkState {
	BufferedRows(ClientContext &context, const vector<LogicalType> &types) : rows(context, types) {
	}
	// Each action of a MERGE has its own pipeline into the sink, and they run concurrently.
	mutex append_lock;
	ColumnDataCollection rows;
};

// Stores its input in order, in memory that can spill.
struct PhysicalRowBuffer : PhysicalOperator {
	PhysicalRowBuffer(PhysicalPlan &plan, PhysicalOperator &query)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, query.types, query.estimated_cardinality) {
		children.push_back(query);
	}
	string GetName() const override {
		return "PAILFS_ROW_BUFFER";
	}
	bool IsSink() const override {
		return true;
	}
	bool IsSource() const override {
		return true;
	}
	bool SinkOrderDependent() const override {
		return true;
	}
	unique_ptr<GlobalSinkState> GetGlobalSinkState(ClientContext &context) const override {
		return make_uniq<BufferedRows>(context, types);
	}
	SinkResultType Sink(ExecutionContext &, DataChunk &chunk, OperatorSinkInput &input) const override {
		auto &buffer = input.global_state.Cast<BufferedRows>();
		lock_guard<mutex> guard(buffer.append_lock);
		buffer.rows.Append(chunk);
		return SinkResultType::NEED_MORE_INPUT;
	}
};

// Replaces the executor of the connection's query for the lifetime of this object.
class NestedExecution {
public:
	explicit NestedExecution(ClientContext &context)
	    : context(context),
	      outer_executor(std::exchange(GetActiveQuery(context)->executor, make_uniq<Executor>(context))) {
	}
	NestedExecution(const NestedExecution &) = delete;
	~NestedExecution() {
		context.GetExecutor().CancelTasks();
		GetActiveQuery(context)->executor = std::move(outer_executor);
	}

	void RunPlan(PhysicalOperator &sink) {
		auto &executor = context.GetExecutor();
		executor.Initialize(sink);
		for (auto state = executor.ExecuteTask(); !IsTerminal(state); state = executor.ExecuteTask()) {
			// The client cannot look for a SIGINT during this call.
			EnableCancellation(context);
			if (IsQueryInterrupted() && !executor.HasError()) {
				context.Interrupt();
				throw InterruptException();
			}
			auto is_idle = state == QueryResultState::BLOCKED || state == QueryResultState::NO_TASKS_AVAILABLE;
			if (is_idle && !executor.HasTaskInProgress()) {
				executor.WaitForTask();
			}
		}
		if (executor.HasError()) {
			executor.ThrowException();
		}
	}

private:
	ClientContext &context;
	unique_ptr<Executor> outer_executor;
};

// Keeps the client from taking a statement that has committed for one that has failed.
struct SavedStatement : ClientContextState {
	void QueryEnd(ClientContext &, optional_ptr<ErrorData> error) override {
		sigint_deferral.reset();
		if (std::exchange(is_saved, false) && error && error->HasError()) {
			auto message = "pailfs: the statement was saved, and must not be repeated, but its result is incomplete: ";
			*error = ErrorData(error->Type(), message + error->RawMessage());
		}
	}

	bool is_saved = false;
	std::optional<rust::Box<ResultDeferral>> sigint_deferral;
};

// DuckDB expects a transaction for as long as a query is active.
void CommitAndRestart(ClientContext &context) {
	auto statement = context.registered_state->GetOrCreate<SavedStatement>("pailfs_saved_statement");
	statement->sigint_deferral = defer_sigints_for_result();
	if ((*statement->sigint_deferral)->has_earlier_sigint()) {
		throw InterruptException();
	}
	vector<shared_ptr<AttachedDatabase>> databases;
	for (AttachedDatabase &database : context.ActiveTransaction().OpenedTransactions()) {
		databases.push_back(database.shared_from_this());
	}
	// A profile is rendered from the snapshot's catalog entries.
	QueryProfiler::Get(context).EndQuery();
	auto query_number = context.transaction.GetActiveQuery();
	context.transaction.ResetActiveQuery();
	context.query_deadline.SetInvalid();
	CommitTemporaryTablesLast(context);
	std::exception_ptr failure;
	try {
		context.transaction.Commit();
		statement->is_saved = true;
	} catch (std::exception &) {
		failure = std::current_exception();
	}
	context.transaction.BeginTransaction();
	context.transaction.SetActiveQuery(query_number);
	// The operators' states refer to the databases until the query ends.
	for (auto &database : databases) {
		context.ActiveTransaction().UseDatabase(database);
	}
	if (failure) {
		std::rethrow_exception(failure);
	}
	// An interrupt of the fetch would report an error for a saved transaction.
	context.SuppressInterrupts();
}

struct RowScan : GlobalSourceState {
	unique_ptr<GlobalSinkState> buffer;
	ColumnDataScanState position;
};

struct PhysicalEarlyCommit : PhysicalOperator {
	PhysicalEarlyCommit(PhysicalPlan &plan, PhysicalOperator &buffer)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, buffer.types, buffer.estimated_cardinality),
	      buffer(buffer) {
	}
	string GetName() const override {
		return "PAILFS_EARLY_COMMIT";
	}
	bool IsSource() const override {
		return true;
	}
	vector<const_reference<PhysicalOperator>> GetChildren() const override {
		return {buffer};
	}
	// DuckDB calls this once for each execution, on the client's thread, before it creates the result.
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		auto &context = current.GetClientContext();
		NestedExecution(context).RunPlan(buffer);
		auto &query = *GetActiveQuery(context);
		// An EXPLAIN ANALYZE of an EXECUTE still needs its profile, and the snapshot.
		if (context.transaction.IsAutoCommit() && !query.HasNextStatement() &&
		    query.prepared->statement_type != StatementType::EXPLAIN_STATEMENT) {
			CommitAndRestart(context);
		}
		meta_pipeline.GetState().SetPipelineSource(current, *this);
	}
	unique_ptr<GlobalSourceState> GetGlobalSourceState(ClientContext &) const override {
		auto scan = make_uniq<RowScan>();
		scan->buffer = std::move(buffer.sink_state);
		scan->buffer->Cast<BufferedRows>().rows.InitializeScan(scan->position,
		                                                       ColumnDataScanProperties::DISALLOW_ZERO_COPY);
		return std::move(scan);
	}
	SourceResultType GetDataInternal(ExecutionContext &, DataChunk &chunk, OperatorSourceInput &input) const override {
		auto &scan = input.global_state.Cast<RowScan>();
		auto has_rows = scan.buffer->Cast<BufferedRows>().rows.Scan(scan.position, chunk);
		return has_rows ? SourceResultType::HAVE_MORE_OUTPUT : SourceResultType::FINISHED;
	}

	PhysicalOperator &buffer;
};

struct LogicalEarlyCommit : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		return planner.Make<PhysicalEarlyCommit>(planner.Make<PhysicalRowBuffer>(planner.CreatePlan(*children[0])));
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

void CommitBeforeFirstRow(unique_ptr<LogicalOperator> &plan) {
	// The rule has been applied to the plan of a prepared statement. DuckDB requires an EXPLAIN to be the root.
	if (plan->type == LogicalOperatorType::LOGICAL_PREPARE || plan->type == LogicalOperatorType::LOGICAL_EXECUTE ||
	    plan->type == LogicalOperatorType::LOGICAL_EXPLAIN) {
		return;
	}
	auto commit = make_uniq<LogicalEarlyCommit>();
	commit->children.push_back(std::move(plan));
	plan = std::move(commit);
}

} // namespace pailfs
