#include "workarounds/idle_results.hpp"

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"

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

// A retained result is excluded, because its client runs the query to its end without a pause.
bool HasOpenAutocommitResult(ClientContext &context) {
	auto &query = GetActiveQuery(context);
	auto buffer = query && query->executor ? query->executor->GetResultBuffer() : nullptr;
	return buffer && buffer->Lifetime() != ResultLifetime::RETAINED && !query->HasNextStatement() &&
	       context.transaction.IsAutoCommit() && context.transaction.HasActiveTransaction();
}

bool IsReadOnlyUserOf(MetaTransaction &transaction, const IdleResults::Selector &is_selected) {
	// A task holds this lock while it starts a transaction, and can then be waiting for the calling thread.
	unique_lock<mutex> guard(GetMetaTransactionLock(transaction), std::try_to_lock);
	auto &databases = transaction.OpenedTransactions();
	return guard && !transaction.ModifiedDatabase() && std::any_of(databases.begin(), databases.end(), is_selected);
}

// Waits for the query's tasks, and destroys the scan states, which refer to the snapshot.
void DestroyPipelines(Executor &executor) {
	auto buffer = executor.GetResultBuffer();
	executor.CancelTasks();
	executor.SetResultBuffer(std::move(buffer));
}

// DuckDB expects a transaction for as long as a result is open.
void ReplaceTransaction(ClientContext &context) {
	auto query_number = context.transaction.GetActiveQuery();
	auto run_ignoring_errors = [](const std::function<void()> &step) {
		try {
			step();
		} catch (std::exception &) { // NOLINT(bugprone-empty-catch): neither step concerns the result's rows
		}
	};
	// A profile is rendered from the snapshot's catalog entries.
	run_ignoring_errors([&] { QueryProfiler::Get(context).EndQuery(); });
	run_ignoring_errors([&] {
		context.transaction.ResetActiveQuery();
		context.GetExecutor().HasError() ? context.transaction.Rollback(nullptr) : context.transaction.Commit();
	});
	context.transaction.BeginTransaction();
	context.transaction.SetActiveQuery(query_number);
}

} // namespace

IdleResults::IdleResults(DatabaseInstance &instance, optional_ptr<ClientContext> own_context,
                         const Selector &is_selected) {
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		if (context.get() == own_context.get()) {
			continue;
		}
		unique_lock<mutex> context_guard(GetContextLock(*context), std::try_to_lock);
		if (!context_guard || !HasOpenAutocommitResult(*context) ||
		    !IsReadOnlyUserOf(context->ActiveTransaction(), is_selected)) {
			continue;
		}
		auto observer = context->registered_state->GetOrCreate<FetchObserver>("pailfs_fetch_observer");
		auto idle_duration = observer->MeasureIdleDuration(*context->GetExecutor().GetResultBuffer());
		results.push_back({context, std::move(context_guard), idle_duration});
	}
}

IdleResults::IdleResults(AttachedDatabase &database, optional_ptr<ClientContext> own_context)
    : IdleResults(database.GetDatabase(), own_context, [&](AttachedDatabase &opened) { return &opened == &database; }) {
}

bool IdleResults::Result::IsStalled(std::chrono::milliseconds timeout) const {
	auto buffer = context->GetExecutor().GetResultBuffer();
	// With one thread, a query runs only inside a fetch.
	auto is_suspended =
	    buffer->Lifetime() == ResultLifetime::DRAINING && TaskScheduler::GetScheduler(*context).NumberOfThreads() == 1;
	return idle_duration >= timeout && (is_suspended || buffer->WaitsOnConsumer() || buffer->HasObservableUnit());
}

void IdleResults::EndTransactions(const std::function<bool(const Result &)> &prepare) {
	vector<Result> remaining_results;
	for (auto &result : results) {
		if (prepare(result)) {
			ReplaceTransaction(*result.context);
		} else {
			remaining_results.push_back(std::move(result));
		}
	}
	results.swap(remaining_results);
}

void IdleResults::ReleaseCompleteResults() {
	EndTransactions([](const Result &result) {
		auto &executor = result.context->GetExecutor();
		if (!executor.ExecutionIsFinished()) {
			// A fetch runs part of a task on the client's thread, and keeps the rest for the next fetch.
			if (auto task = std::exchange(GetPartialTask(executor), nullptr)) {
				TaskScheduler::GetScheduler(*result.context).ScheduleTask(*task->token, task);
			}
			return false;
		}
		DestroyPipelines(executor);
		return true;
	});
}

void IdleResults::RetainBlockers(const rust::Vec<Blocker> &blockers) {
	vector<Result> blocking_results;
	for (auto &result : results) {
		auto is_its_blocker = [&](auto &blocker) { return blocker.connection_id == result.context->GetConnectionId(); };
		if (std::any_of(blockers.begin(), blockers.end(), is_its_blocker)) {
			blocking_results.push_back(std::move(result));
		}
	}
	results.swap(blocking_results);
}

idx_t IdleResults::CountStalledResults(std::chrono::milliseconds timeout) const {
	auto is_stalled = [&](const Result &result) { return result.IsStalled(timeout); };
	return NumericCast<idx_t>(std::count_if(results.begin(), results.end(), is_stalled));
}

void IdleResults::FailStalledResults(std::chrono::milliseconds timeout, const string &cause) {
	ReleaseCompleteResults();
	EndTransactions([&](const Result &result) {
		if (!result.IsStalled(timeout)) {
			return false;
		}
		auto &executor = result.context->GetExecutor();
		executor.PushError(ErrorData(TransactionException(
		    "pailfs: this result was cancelled before it was fetched to its end, because %s; run the query again and "
		    "fetch it without a pause, or run it between BEGIN and COMMIT",
		    cause)));
		DestroyPipelines(executor);
		// The interrupt has cut batches short, so the buffered rows can have gaps.
		auto buffer = executor.GetResultBuffer();
		for (buffer->UnblockSinks(); buffer->HasObservableUnit(); buffer->UnblockSinks()) {
			buffer->Scan();
		}
		// Until its next query, the connection can still bind relations.
		result.context->ClearInterrupt();
		return true;
	});
}

void EndIdleResults(AttachedDatabase &writer, ClientContext &own_context, const rust::Vec<Blocker> &blockers,
                    bool is_checkpoint_required) {
	IdleResults results(writer, own_context);
	results.ReleaseCompleteResults();
	results.RetainBlockers(blockers);
	auto timeout_seconds = get_idle_result_timeout_seconds();
	auto threshold_bytes = DBConfig::Get(writer).options.checkpoint_wal_size;
	if (should_cancel_idle_results(is_checkpoint_required, writer.GetStorageManager().GetWALSize(), threshold_bytes)) {
		results.FailStalledResults(std::chrono::seconds(timeout_seconds),
		                           StringUtil::Format("it was idle for %d s and prevented a checkpoint of database %s",
		                                              timeout_seconds, writer.GetName()));
	}
}

} // namespace pailfs
