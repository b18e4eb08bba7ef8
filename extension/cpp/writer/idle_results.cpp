#include "writer/idle_results.hpp"

#include "common/cancellation.hpp"
#include "common/live_contexts.hpp"
#include "common/volume_private_members.hpp"
#include "duckdb/execution/operator/set/physical_recursive_cte_state.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/parallel/pipeline_executor.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "tuning/wal_bytes.hpp"
#include "writer/drained_result.hpp"

#include <thread>

namespace pailfs {
namespace {

using Clock = std::chrono::steady_clock;

// DuckDB reports no fetch. But a fetch starts a task that refills the buffer, or lowers a simple buffer's size.
class FetchObserver : public ClientContextState {
public:
	void QueryBegin(ClientContext &) override {
		has_activity = true;
	}
	void OnTaskStart(ClientContext &) override {
		has_activity = true;
	}
	// Requires the context lock.
	Clock::duration MeasureIdleDuration(BufferedData &buffer) {
		auto simple_buffer = dynamic_cast<SimpleBufferedData *>(&buffer);
		auto bytes = simple_buffer ? GetBufferedBytes(*simple_buffer).load() : 0;
		if (has_activity.exchange(false) || bytes != buffered_bytes) {
			idle_since = Clock::now();
		}
		buffered_bytes = bytes;
		return Clock::now() - idle_since;
	}

private:
	atomic<bool> has_activity {true};
	idx_t buffered_bytes = 0;
	Clock::time_point idle_since;
};

// The enlargement of the streaming buffer of a connection's current result.
struct BufferEnlargement : ClientContextState {
	static BufferEnlargement &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<BufferEnlargement>("pailfs_buffer_enlargement");
	}
	void QueryEnd() override {
		reserved_bytes = 0;
	}

	// Zero unless the buffer has been enlarged.
	atomic<idx_t> reserved_bytes {0};
	Clock::time_point deadline;
};

void SetBufferLimit(BufferedData &buffer, idx_t limit_bytes) {
	{
		annotated_lock_guard<annotated_mutex> guard(GetBufferLock(buffer));
		const_cast<idx_t &>(GetBufferLimit(buffer)) = limit_bytes;
		if (auto simple_buffer = dynamic_cast<SimpleBufferedData *>(&buffer)) {
			const_cast<idx_t &>(GetSimpleBufferLimit(*simple_buffer)) = limit_bytes;
		}
	}
	buffer.UnblockSinks();
}

// A retained result is excluded, because its client runs the query to its end without a pause.
bool HasOpenStream(ClientContext &context) {
	auto &query = GetActiveQuery(context);
	auto buffer = query && query->executor ? query->executor->GetResultBuffer() : nullptr;
	return buffer && buffer->Lifetime() != ResultLifetime::RETAINED && !query->HasNextStatement();
}

bool HasOpenAutocommitResult(ClientContext &context) {
	return HasOpenStream(context) && context.transaction.IsAutoCommit() && context.transaction.HasActiveTransaction();
}

bool IsReadOnlyUserOf(MetaTransaction &transaction, const IdleResults::Selector &is_selected) {
	// A task holds this lock while it starts a transaction, and can then be waiting for the calling thread.
	unique_lock<mutex> guard(GetMetaTransactionLock(transaction), std::try_to_lock);
	if (!guard || transaction.ModifiedDatabase()) {
		return false;
	}
	// A lookup can keep a database open without a transaction on it.
	lock_guard<mutex> reference_guard(GetReferenceLock(transaction));
	auto &databases = GetReferencedDatabases(transaction);
	return std::any_of(databases.begin(), databases.end(), [&](auto &entry) { return is_selected(entry.first); });
}

Clock::duration MeasureIdleDuration(ClientContext &context) {
	auto observer = context.registered_state->GetOrCreate<FetchObserver>("pailfs_fetch_observer");
	return observer->MeasureIdleDuration(*context.GetExecutor().GetResultBuffer());
}

// With one thread, a query runs only inside a fetch.
bool HasWorkerThreads(ClientContext &context) {
	return TaskScheduler::GetScheduler(context).NumberOfThreads() > 1;
}

bool IsStalled(ClientContext &context, std::chrono::milliseconds timeout) {
	auto buffer = context.GetExecutor().GetResultBuffer();
	auto is_suspended = buffer->Lifetime() == ResultLifetime::DRAINING && !HasWorkerThreads(context);
	auto &enlargement = BufferEnlargement::Get(context);
	// The tasks that fill an enlarged buffer do not indicate a fetch.
	auto is_idle =
	    enlargement.reserved_bytes > 0 ? Clock::now() >= enlargement.deadline : MeasureIdleDuration(context) >= timeout;
	return is_idle && (is_suspended || buffer->WaitsOnConsumer() || buffer->HasObservableUnit());
}

// Discards the query's tasks, unless a thread is running one. That task could be waiting for the calling thread.
bool TryDiscardTasks(ClientContext &context) {
	auto &executor = context.GetExecutor();
	auto &scheduler = TaskScheduler::GetScheduler(context);
	vector<shared_ptr<Task>> queued_tasks;
	if (auto task = std::exchange(GetPartialTask(executor), nullptr)) {
		queued_tasks.push_back(std::move(task));
	}
	for (shared_ptr<Task> task; scheduler.GetTaskFromProducer(executor.GetToken(), task);) {
		queued_tasks.push_back(task);
	}
	unique_lock<mutex> guard(GetExecutorLock(executor));
	if (GetTaskCount(executor) == queued_tasks.size() + GetBlockedTasks(executor).size()) {
		// From now on, DuckDB does not schedule a blocked task again.
		GetCancellationFlag(executor) = true;
		return true;
	}
	guard.unlock();
	for (auto &task : queued_tasks) {
		scheduler.ScheduleTask(executor.GetToken(), std::move(task));
	}
	return false;
}

void DestroyOperatorStates(PhysicalOperator &plan) {
	plan.op_state.reset();
	plan.sink_state.reset();
	if (plan.type == PhysicalOperatorType::RECURSIVE_CTE) {
		// The sink state has moved its pipeline executors, with their table scans, into this pool.
		GetExecutorPool(plan.Cast<PhysicalRecursiveCTE>())->executors.clear();
	}
	for (auto &child : plan.GetChildren()) {
		DestroyOperatorStates(const_cast<PhysicalOperator &>(child.get()));
	}
}

// Destroys every state of the query's execution, since those refer to the snapshot. Requires TryDiscardTasks.
void DestroyExecutionStates(ClientContext &context) {
	auto &executor = context.GetExecutor();
	auto buffer = executor.GetResultBuffer();
	executor.CancelTasks();
	executor.SetResultBuffer(std::move(buffer));
	DestroyOperatorStates(GetActiveQuery(context)->prepared->physical_plan->Root());
}

ErrorData CreateCancellationError(const string &cause) {
	return ErrorData(TransactionException(
	    "pailfs: snapshot expired: this result was cancelled before it was fetched to its end, because %s; run the "
	    "query again and fetch it without a pause, or run it between BEGIN and COMMIT",
	    cause));
}

// Runs a part of a queued task of the query on the calling thread. Returns false if there is none.
bool TryRunTask(ClientContext &context) {
	auto &scheduler = TaskScheduler::GetScheduler(context);
	auto &producer = context.GetExecutor().GetToken();
	shared_ptr<Task> task;
	if (!scheduler.GetTaskFromProducer(producer, task)) {
		return false;
	}
	auto outcome = task->Execute(TaskExecutionMode::PROCESS_PARTIAL);
	if (outcome == TaskExecutionResult::TASK_BLOCKED) {
		task->Deschedule();
	} else if (outcome == TaskExecutionResult::TASK_NOT_FINISHED) {
		scheduler.ScheduleTask(producer, std::move(task));
	}
	return true;
}

// Streams a result that has had no fetch into its buffer. Fails it if that is full, or at `deadline`. The caller keeps
// the context lock meanwhile, because a client that materializes an unfinished stream would wait for ever.
void CompleteUnstartedResult(ClientContext &context, Clock::time_point deadline, bool should_run_tasks,
                             const string &cause) {
	auto &executor = context.GetExecutor();
	auto buffer = executor.GetResultBuffer();
	buffer->Decide(ResultLifetime::DRAINING);
	while (!executor.ExecutionIsFinished() && !buffer->WaitsOnConsumer() && Clock::now() < deadline) {
		if (!should_run_tasks || !TryRunTask(context)) {
			std::this_thread::sleep_for(std::chrono::milliseconds(1));
		}
	}
	if (executor.ExecutionIsFinished()) {
		EnableLateMaterialization(context);
	} else {
		executor.PushError(CreateCancellationError(cause));
	}
}

// Requires TryDiscardTasks, and that the query has finished or failed.
void ReleaseExecution(ClientContext &context) {
	DestroyExecutionStates(context);
	auto buffer = context.GetExecutor().GetResultBuffer();
	auto &reserved_bytes = BufferEnlargement::Get(context).reserved_bytes;
	reserved_bytes = MinValue<idx_t>(reserved_bytes, buffer->PeakBufferedBytes());
	if (context.GetExecutor().HasError()) {
		// The interrupt has cut batches short, so the buffered rows can have gaps.
		for (buffer->UnblockSinks(); buffer->HasObservableUnit(); buffer->UnblockSinks()) {
			buffer->Scan();
		}
		// Until its next query, the connection can still bind relations.
		context.ClearInterrupt();
		reserved_bytes = 0;
	}
}

void RunIgnoringErrors(const std::function<void()> &step) {
	try {
		step();
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): no step concerns the result's rows
	}
}

// Does what DuckDB's rollback and begin do, but never turns autocommit on. Python's `commit()` reads that flag without
// the context lock, and returns at once if it is set.
void RollBackExplicitTransaction(ClientContext &context) {
	auto replacement = make_uniq<MetaTransaction>(context, Timestamp::GetCurrentTimestamp(),
	                                              context.db->GetDatabaseManager().GetNewTransactionNumber());
	auto transaction = std::exchange(GetCurrentTransaction(context.transaction), std::move(replacement));
	RunIgnoringErrors([&] { transaction->Rollback(); });
	for (auto &state : context.registered_state->States()) {
		RunIgnoringErrors([&] { state->TransactionRollback(*transaction, context, nullptr); });
	}
	RunIgnoringErrors([&] { transaction->Finalize(); });
	for (auto &state : context.registered_state->States()) {
		state->TransactionBegin(context.ActiveTransaction(), context);
	}
}

// Has the requirements of ReleaseExecution.
void ReleaseSnapshot(ClientContext &context) {
	ReleaseExecution(context);
	ReplaceTransaction(context, !context.GetExecutor().HasError());
}

} // namespace

bool TryStopOpenResult(ClientContext &context, const ErrorData &error) {
	if (!HasOpenStream(context) || !TryDiscardTasks(context)) {
		return false;
	}
	if (!context.GetExecutor().ExecutionIsFinished()) {
		context.GetExecutor().PushError(error);
	}
	ReleaseExecution(context);
	return true;
}

void ReplaceTransaction(ClientContext &context, bool should_commit) {
	auto query_number = context.transaction.GetActiveQuery();
	// A profile is rendered from the snapshot's catalog entries.
	RunIgnoringErrors([&] { QueryProfiler::Get(context).EndQuery(); });
	context.transaction.ResetActiveQuery();
	if (context.transaction.IsAutoCommit()) {
		RunIgnoringErrors(
		    [&] { should_commit ? context.transaction.Commit() : context.transaction.Rollback(nullptr); });
		// DuckDB expects a transaction for as long as a result is open.
		context.transaction.BeginTransaction();
	} else {
		RollBackExplicitTransaction(context);
	}
	context.transaction.SetActiveQuery(query_number);
}

IdleResults::IdleResults(DatabaseInstance &instance, optional_ptr<ClientContext> own_context, Selector is_selected)
    : instance(instance), is_selected(std::move(is_selected)) {
	for (auto &context : ListLiveContexts(instance)) {
		if (context.get() != own_context.get()) {
			contexts.push_back(context);
		}
	}
	RetainResults([](ClientContext &context) {
		MeasureIdleDuration(context);
		return true;
	});
}

IdleResults::IdleResults(AttachedDatabase &database, optional_ptr<ClientContext> own_context)
    : IdleResults(database.GetDatabase(), own_context,
	              [selected = &database](AttachedDatabase &opened) { return &opened == selected; }) {
}

void IdleResults::VisitResults(const std::function<void(ClientContext &)> &visit) const {
	for (auto &context : contexts) {
		unique_lock<mutex> guard(GetContextLock(*context), std::try_to_lock);
		if (guard && HasOpenAutocommitResult(*context) && IsReadOnlyUserOf(context->ActiveTransaction(), is_selected)) {
			visit(*context);
		}
	}
}

void IdleResults::RetainResults(const std::function<bool(ClientContext &)> &should_retain) {
	vector<shared_ptr<ClientContext>> retained_contexts;
	VisitResults([&](ClientContext &context) {
		if (should_retain(context)) {
			retained_contexts.push_back(context.shared_from_this());
		}
	});
	contexts.swap(retained_contexts);
}

void IdleResults::ReleaseCompleteResults() {
	VisitResults([](ClientContext &context) {
		auto &executor = context.GetExecutor();
		if (!executor.ExecutionIsFinished()) {
			// A fetch runs part of a task on the client's thread, and keeps the rest for the next fetch.
			if (auto task = std::exchange(GetPartialTask(executor), nullptr)) {
				TaskScheduler::GetScheduler(context).ScheduleTask(*task->token, task);
			}
		} else if (TryDiscardTasks(context)) {
			ReleaseSnapshot(context);
		}
	});
}

void IdleResults::RetainBlockers(const rust::Vec<Blocker> &blockers) {
	RetainResults([&](ClientContext &context) {
		auto is_its_blocker = [&](auto &blocker) { return blocker.connection_id == context.GetConnectionId(); };
		return std::any_of(blockers.begin(), blockers.end(), is_its_blocker);
	});
}

bool IdleResults::RetainClosedConnections() {
	auto open_contexts = ConnectionManager::Get(instance).GetConnectionList();
	RetainResults([&](ClientContext &context) {
		return std::count(open_contexts.begin(), open_contexts.end(), context.shared_from_this()) == 0;
	});
	return !contexts.empty();
}

void IdleResults::InterruptQueries(const string &cause) {
	VisitResults([&](ClientContext &context) {
		if (!context.GetExecutor().ExecutionIsFinished()) {
			context.GetExecutor().PushError(CreateCancellationError(cause));
		}
	});
}

bool IdleResults::TryRunTasks() {
	bool has_run = false;
	VisitResults([&](ClientContext &context) { has_run |= should_run_tasks && TryRunTask(context); });
	return has_run;
}

idx_t IdleResults::CountStalledResults(std::chrono::milliseconds timeout) const {
	idx_t count = 0;
	VisitResults([&](ClientContext &context) { count += IsStalled(context, timeout); });
	return count;
}

void IdleResults::EnlargeStalledBuffers(std::chrono::milliseconds timeout, const string &cause) {
	RetainResults([&](ClientContext &context) { return IsStalled(context, timeout); });
	if (contexts.empty()) {
		return;
	}
	auto free_bytes = get_max_result_bytes(instance.GetBufferManager().GetMaxMemory());
	for (auto &context : ListLiveContexts(instance)) {
		free_bytes -= MinValue<idx_t>(free_bytes, BufferEnlargement::Get(*context).reserved_bytes);
	}
	auto limit_bytes = free_bytes / contexts.size();
	const auto default_bytes = ClientConfig().max_streaming_buffer_size;
	auto can_continue = should_run_tasks || HasWorkerThreads(*contexts[0]);
	auto deadline = Clock::now() + std::chrono::seconds(get_result_completion_timeout_seconds());
	VisitResults([&](ClientContext &context) {
		auto &enlargement = BufferEnlargement::Get(context);
		auto buffer = context.GetExecutor().GetResultBuffer();
		// A limit that the client has set stays in effect.
		if (context.config.max_streaming_buffer_size != default_bytes) {
			return;
		}
		if (enlargement.reserved_bytes > 0) {
			// The time is up, so the tasks must block.
			SetBufferLimit(*buffer, default_bytes);
		} else if (limit_bytes > default_bytes && can_continue) {
			enlargement.reserved_bytes = limit_bytes;
			enlargement.deadline = deadline;
			SetBufferLimit(*buffer, limit_bytes);
		}
	});
	VisitResults([&](ClientContext &context) {
		if (context.GetExecutor().GetResultBuffer()->Lifetime() == ResultLifetime::UNDECIDED && can_continue &&
		    MeasureIdleDuration(context) >= timeout) {
			CompleteUnstartedResult(context, deadline, should_run_tasks, cause);
		}
	});
}

void IdleResults::FailStalledResults(std::chrono::milliseconds timeout, const string &cause) {
	ReleaseCompleteResults();
	VisitResults([&](ClientContext &context) {
		if (IsStalled(context, timeout) && TryDiscardTasks(context)) {
			context.GetExecutor().PushError(CreateCancellationError(cause));
			ReleaseSnapshot(context);
		}
	});
}

void EndIdleResults(AttachedDatabase &writer, ClientContext &own_context, const rust::Vec<Blocker> &blockers,
                    bool is_checkpoint_required) {
	IdleResults results(writer, own_context);
	results.ReleaseCompleteResults();
	results.RetainBlockers(blockers);
	auto timeout_seconds = get_idle_result_timeout_seconds();
	auto threshold_bytes = GetCheckpointThreshold(writer);
	if (should_cancel_idle_results(is_checkpoint_required, writer.GetStorageManager().GetWALSize(), threshold_bytes)) {
		auto cause = StringUtil::Format("it was idle for %d s and prevented a checkpoint of database %s",
		                                timeout_seconds, writer.GetName());
		results.EnlargeStalledBuffers(std::chrono::seconds(timeout_seconds), cause);
		results.FailStalledResults(std::chrono::seconds(timeout_seconds), cause);
	}
}

void EndResultsOfClosedConnections(AttachedDatabase &writer, ClientContext &own_context) {
	auto cause = "its connection was closed and its database detached";
	auto timeout = std::chrono::seconds(get_idle_result_timeout_seconds());
	auto deadline = Clock::now() + timeout;
	while (Clock::now() < deadline + timeout) {
		IdleResults results(writer, own_context);
		results.ReleaseCompleteResults();
		if (!results.RetainClosedConnections()) {
			return;
		}
		if (Clock::now() >= deadline) {
			results.InterruptQueries(cause);
		}
		// A DETACH can occupy the only thread of the pool.
		results.should_run_tasks = TaskScheduler::GetScheduler(own_context).NumberOfThreads() <= 2;
		auto has_run_task = results.TryRunTasks();
		results.EnlargeStalledBuffers({}, cause);
		results.FailStalledResults({}, cause);
		if (!has_run_task) {
			std::this_thread::sleep_for(std::chrono::milliseconds(5));
		}
		// A task has made this thread follow the interrupts of its own connection.
		EnableCancellation(own_context);
	}
}

} // namespace pailfs
