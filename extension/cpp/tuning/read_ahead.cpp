#ifndef __clang__
// GCC reports this for ObjectCache, which moves an entry before it assigns all members.
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#include "tuning/read_ahead.hpp"

#include "common/cancellation.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/storage/object_cache.hpp"
#include "tuning/read_ahead_private_members.hpp"

namespace pailfs {

// Holds the queued loads of all scans of an instance, and has no thread. It is in the object cache, because the
// instance destroys that before the allocator which a scheduler's destructor uses.
struct LoadScheduler : ObjectCacheEntry {
	explicit LoadScheduler(DatabaseInstance &instance) : queues(instance) {
	}
	static string ObjectType() {
		return "pailfs_loads";
	}
	string GetObjectType() override {
		return ObjectType();
	}
	optional_idx GetEstimatedCacheMemory() const override {
		return {};
	}

	TaskScheduler queues;
	rust::Box<ReadAheadBudget> budget = create_read_ahead_budget();
};

namespace {

// A task passes its error to `loads`.
bool TryRunLoad(TaskExecutor &loads) {
	shared_ptr<Task> task;
	if (!loads.GetTask(task)) {
		return false;
	}
	task->Execute(TaskExecutionMode::PROCESS_ALL);
	return true;
}

struct ScanLoads : LoadQueue {
	ScanLoads(TaskScheduler &queues, TaskExecutor &loads, Executor &query)
	    : queues(queues), loads(loads), query(query) {
	}
	size_t CountLoads() const override {
		return queues.GetTaskCountForProducer(*GetTaskToken(loads));
	}
	void RunLoad() const override {
		TryRunLoad(loads);
	}
	bool IsQueryCancelled() const override {
		return IsExecutorCancelled(query);
	}

	TaskScheduler &queues;
	TaskExecutor &loads;
	Executor &query;
};

struct PoolTask : BaseExecutorTask {
	PoolTask(TaskExecutor &pool_executor, TaskExecutor &loads, Executor &query)
	    : BaseExecutorTask(pool_executor), loads(loads), query(query) {
	}
	void ExecuteTask() override {
		ScanCancellation cancellation(query);
		while (!executor.IsCancelled() && TryRunLoad(loads)) {
		}
	}

	TaskExecutor &loads;
	Executor &query;
};

} // namespace

ReadAhead::ReadAhead(ClientContext &context, GlobalTableFunctionState &stock_state) : query(context.GetExecutor()) {
	auto read_ahead = FindReadAhead(stock_state);
	if (!read_ahead) {
		return;
	}
	scheduler =
	    ObjectCache::GetObjectCache(context).GetOrCreate<LoadScheduler>(LoadScheduler::ObjectType(), *context.db);
	loads = make_shared_ptr<TaskExecutor>(scheduler->queues, TaskSchedulerType::ASYNC);
	GetTaskContext(*loads) = context;
	threads = scheduler->budget->create_threads(
	    std::make_unique<ScanLoads>(scheduler->queues, *loads, query),
	    MaxValue<idx_t>(TaskScheduler::GetScheduler(context).NumberOfAsyncThreads(), 1) - 1);
	pool_executor = std::exchange(GetLoadExecutor(*read_ahead), loads);
}

ReadAhead::~ReadAhead() = default;

void ReadAhead::StartLoads() {
	// The first check takes no lock.
	if (threads && scheduler->queues.GetNumberOfTasks() > 0 && !(*threads)->try_start_threads()) {
		pool_executor->ScheduleTask(make_uniq<PoolTask>(*pool_executor, *loads, query));
	}
}

} // namespace pailfs
