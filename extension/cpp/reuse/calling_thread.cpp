#include "reuse/calling_thread.hpp"

#include "common/host_calls.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parallel/event.hpp"
#include "duckdb/parallel/pipeline.hpp"
#include "duckdb/parallel/pipeline_executor.hpp"
#include "duckdb/parallel/task_scheduler_queue.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "pailfs-extension/src/templates/bridge.rs.h"
#include "pailfs-extension/src/wakeups/bridge.rs.h"
#include "reuse/reader_connections.hpp"
#include "reuse/request_private_members.hpp"
#include "reuse/reuse_cache.hpp"

#include <ctime>
#include <pthread.h>
#include <thread>

namespace pailfs {
namespace {

constexpr const char *STATE_NAME = "pailfs_calling_thread";
constexpr const char *SCHEDULE_TASK_SYMBOL = "_ZN6duckdb13TaskScheduler12ScheduleTaskERNS_13ProducerTokenENS_10shared_"
                                             "ptrINS_4TaskELb1EEENS_17TaskSchedulerTypeE";
constexpr const char *SCHEDULE_TASKS_SYMBOL =
    "_ZN6duckdb13TaskScheduler13ScheduleTasksERNS_13ProducerTokenERNS_6vectorINS_10shared_ptrINS_4TaskELb1EEELb1ESaIS6_"
    "EEENS_17TaskSchedulerTypeE";
constexpr const char *LAUNCH_SYMBOL = "_ZN6duckdb8Pipeline15LaunchScanTasksERNS_10shared_ptrINS_5EventELb1EEEm";

atomic<void *> stock_schedule_task, stock_schedule_tasks, stock_launch;

using SharedWakeups = std::shared_ptr<rust::Box<Wakeups>>;

struct InstanceWorkers : WorkerHost {
	explicit InstanceWorkers(TaskScheduler &scheduler) : scheduler(scheduler) {
	}
	void WakeWorkers(uint64_t max_count) const override {
		scheduler.Signal(MinValue<idx_t>(max_count, scheduler.GetNumberOfTasks()));
	}
	uint64_t ReadRemainingDelay(uint64_t id) const override;

	TaskScheduler &scheduler;
};

struct InstanceWakeups : PlannerExtensionInfo {
	// Returns null if the process cannot create another thread or file descriptor.
	SharedWakeups GetWakeups(ClientContext &context) {
		lock_guard<mutex> guard(lock);
		try {
			if (!wakeups) {
				auto workers = std::make_unique<InstanceWorkers>(TaskScheduler::GetScheduler(context));
				wakeups = std::make_shared<rust::Box<Wakeups>>(start_wakeups(std::move(workers)));
			}
			return wakeups;
		} catch (rust::Error &) {
			return nullptr;
		}
	}

	mutex lock;
	SharedWakeups wakeups;
};

class StatementWakeups : public ClientContextState {
public:
	explicit StatementWakeups(SharedWakeups wakeups) : wakeups(std::move(wakeups)) {
	}
	~StatementWakeups() override {
		(*wakeups)->end_statement(CastPointerToValue(this));
	}

	// Returns null unless the wake-ups of the current statement of `context` may be deferred.
	static shared_ptr<StatementWakeups> FindActive(ClientContext &context) {
		auto state = context.registered_state->Get<StatementWakeups>(STATE_NAME);
		return state && state->is_deferring ? state : nullptr;
	}

	// To be called when the current statement has been bound, which can happen several times.
	void BeginPrediction(ClientContext &context, const string &text) {
		if (has_prediction) {
			return;
		}
		prediction = (*wakeups)->predict_work({const_data_ptr_cast(text.data()), text.size()});
		delay_nanoseconds = prediction.wakeup_delay_nanoseconds;
		calling_thread = std::this_thread::get_id();
		due_cpu_nanoseconds = 0;
		// A client that only polls its results would wait for the whole delay.
		auto does_client_run_tasks = has_client_run_task.exchange(false);
		is_deferring = does_client_run_tasks && delay_nanoseconds > 0 && context.db->NumberOfThreads() > 1;
		has_prediction = true;
	}

	bool IsShort() const {
		return has_prediction && prediction.is_short;
	}

	// Wakes workers for `count` tasks that are already queued, now or later.
	void RequestWakeups(TaskScheduler &scheduler, idx_t count) {
		if (!(*wakeups)->defer_wakeups(CastPointerToValue(this), count, delay_nanoseconds)) {
			scheduler.Signal(count);
		}
	}

	// The timer's thread calls this, since the calling thread can spend the whole delay inside one task.
	uint64_t ReadRemainingDelay() const {
		uint64_t due_nanoseconds = due_cpu_nanoseconds;
		if (due_nanoseconds == 0) {
			return delay_nanoseconds;
		}
		timespec time {};
		// This fails if the calling thread has exited.
		if (clock_gettime(calling_thread_clock, &time) != 0) {
			return 0;
		}
		return due_nanoseconds - MinValue<uint64_t>(due_nanoseconds, time.tv_sec * 1'000'000'000 + time.tv_nsec);
	}

	void OnTaskStart(ClientContext &) override {
		if (!has_prediction) {
			return;
		}
		auto cpu_nanoseconds = read_thread_cpu_nanoseconds();
		work_nanoseconds -= cpu_nanoseconds;
		if (std::this_thread::get_id() == calling_thread.load()) {
			has_client_run_task = true;
			if (clockid_t clock = 0; due_cpu_nanoseconds == 0 && pthread_getcpuclockid(pthread_self(), &clock) == 0) {
				calling_thread_clock = clock;
				due_cpu_nanoseconds = cpu_nanoseconds + delay_nanoseconds;
			}
		} else {
			// This thread is either reading a block for the statement, or has used up the wake-up of another's task.
			DeliverWakeups();
		}
	}
	void OnTaskStop(ClientContext &) override {
		if (!has_prediction) {
			return;
		}
		work_nanoseconds += read_thread_cpu_nanoseconds();
		if (work_nanoseconds >= delay_nanoseconds) {
			DeliverWakeups();
		}
	}
	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (!has_prediction.exchange(false)) {
			return;
		}
		is_deferring = false;
		ReuseCache counters(*context.db, Lever::THREAD);
		(*wakeups)->end_statement(CastPointerToValue(this)) ? counters.RecordHits() : counters.RecordMisses();
		auto work = work_nanoseconds.exchange(0);
		if (!error || !error->HasError()) {
			(*wakeups)->record_work(prediction.shape, work);
		}
	}

private:
	void DeliverWakeups() {
		if (is_deferring.exchange(false)) {
			(*wakeups)->defer_wakeups(CastPointerToValue(this), 1, delay_nanoseconds);
			(*wakeups)->deliver_wakeups(CastPointerToValue(this));
		}
	}

	const SharedWakeups wakeups;
	atomic<bool> has_prediction {false};
	// These three are valid while `has_prediction`. A task of the previous statement can still read the atomic ones.
	WorkPrediction prediction {};
	atomic<uint64_t> delay_nanoseconds {0};
	atomic<std::thread::id> calling_thread {};
	atomic<bool> is_deferring {false};
	atomic<bool> has_client_run_task {true};
	// The sum of the threads' CPU times at the ends of the tasks, less that at their starts.
	atomic<uint64_t> work_nanoseconds {0};
	// The time of `calling_thread_clock` at which the delay ends, or 0 before the calling thread's first task.
	atomic<uint64_t> due_cpu_nanoseconds {0};
	atomic<clockid_t> calling_thread_clock {0};
};

// `id` is the address of a StatementWakeups, whose destructor ends its statement.
uint64_t InstanceWorkers::ReadRemainingDelay(uint64_t id) const {
	return reinterpret_cast<const StatementWakeups *>(cast_uint64_to_pointer(id))->ReadRemainingDelay();
}

// One of a pipeline's parallel tasks. It does nothing if another has finished before it starts, since the pipeline
// would have given the same result with fewer threads. Its operators' states would cost as much as a short scan.
class OptionalPipelineTask : public PipelineTask {
public:
	OptionalPipelineTask(Pipeline &pipeline, shared_ptr<Event> event, std::shared_ptr<atomic<bool>> is_exhausted)
	    : PipelineTask(pipeline, std::move(event)), is_exhausted(std::move(is_exhausted)) {
	}

	TaskExecutionResult ExecuteTask(TaskExecutionMode mode) override {
		if (!pipeline_executor && *is_exhausted) {
			event->FinishTask();
			return TaskExecutionResult::TASK_FINISHED;
		}
		auto result = PipelineTask::ExecuteTask(mode);
		if (result == TaskExecutionResult::TASK_FINISHED) {
			*is_exhausted = true;
		}
		return result;
	}

private:
	const std::shared_ptr<atomic<bool>> is_exhausted;
};

bool LaunchScanTasks(Pipeline &pipeline, shared_ptr<Event> &event, idx_t max_threads) {
	// Each task of an ordered sink reserves a batch index, which only its execution releases.
	if (max_threads <= 1 || pipeline.GetSink()->RequiredPartitionInfo().AnyRequired() ||
	    !StatementWakeups::FindActive(pipeline.GetClientContext())) {
		return reinterpret_cast<decltype(&LaunchScanTasks)>(stock_launch.load())(pipeline, event, max_threads);
	}
	auto is_exhausted = std::make_shared<atomic<bool>>(false);
	vector<shared_ptr<Task>> tasks;
	for (idx_t index = 0; index < max_threads; index++) {
		tasks.push_back(make_shared_ptr<OptionalPipelineTask>(pipeline, event, is_exhausted));
	}
	event->SetTasks(std::move(tasks));
	return true;
}

shared_ptr<StatementWakeups> FindWakeups(Task &task, TaskSchedulerType type) {
	auto query_task = type == TaskSchedulerType::REGULAR ? dynamic_cast<ExecutorTask *>(&task) : nullptr;
	return query_task ? StatementWakeups::FindActive(query_task->executor.context) : nullptr;
}

void ScheduleTask(TaskScheduler &scheduler, ProducerToken &token, shared_ptr<Task> task, TaskSchedulerType type) {
	if (auto wakeups = FindWakeups(*task, type)) {
		(scheduler.*GetTaskQueueGetter())(type).Enqueue(token, std::move(task));
		wakeups->RequestWakeups(scheduler, 1);
	} else {
		reinterpret_cast<decltype(&ScheduleTask)>(stock_schedule_task.load())(scheduler, token, std::move(task), type);
	}
}

void ScheduleTasks(TaskScheduler &scheduler, ProducerToken &token, vector<shared_ptr<Task>> &tasks,
                   TaskSchedulerType type) {
	if (auto wakeups = tasks.empty() ? nullptr : FindWakeups(*tasks[0], type)) {
		(scheduler.*GetTaskQueueGetter())(type).EnqueueBulk(token, tasks);
		wakeups->RequestWakeups(scheduler, tasks.size());
	} else {
		reinterpret_cast<decltype(&ScheduleTasks)>(stock_schedule_tasks.load())(scheduler, token, tasks, type);
	}
}

void SelectThread(ClientContext &context, InstanceWakeups &instance_wakeups, const StatementProperties &properties) {
	// A binding outside a query has no tasks, and one inside a task is not that of the query.
	auto &query = GetActiveQuery(context);
	if (!stock_launch || !query || query->executor || !IsReaderStatement(context, properties) ||
	    !IsReuseEnabled(context, Lever::THREAD)) {
		return;
	}
	if (auto wakeups = instance_wakeups.GetWakeups(context)) {
		auto state = context.registered_state->GetOrCreate<StatementWakeups>(STATE_NAME, std::move(wakeups));
		state->BeginPrediction(context, query->query);
	}
}

} // namespace

void SelectCallingThread(ClientContext &context, const StatementProperties &properties) {
	for (auto &extension : PlannerExtension::Iterate(context)) {
		if (auto wakeups = dynamic_cast<InstanceWakeups *>(extension.planner_info.get())) {
			SelectThread(context, *wakeups, properties);
		}
	}
}

bool IsStatementShort(ClientContext &context) {
	auto state = context.registered_state->Get<StatementWakeups>(STATE_NAME);
	return state && state->IsShort();
}

void RegisterCallingThreadExecution(DatabaseInstance &instance) {
	RedirectHostCalls(instance,
	                  {{SCHEDULE_TASK_SYMBOL, reinterpret_cast<void *>(ScheduleTask), &stock_schedule_task},
	                   {SCHEDULE_TASKS_SYMBOL, reinterpret_cast<void *>(ScheduleTasks), &stock_schedule_tasks},
	                   {LAUNCH_SYMBOL, reinterpret_cast<void *>(LaunchScanTasks), &stock_launch}});
	PlannerExtension extension;
	extension.post_bind_function = [](PlannerExtensionInput &input, BoundStatement &) {
		SelectThread(input.context, static_cast<InstanceWakeups &>(*input.info), input.binder.GetStatementProperties());
	};
	extension.planner_info = make_shared_ptr<InstanceWakeups>();
	PlannerExtension::Register(instance.config, extension);
}

} // namespace pailfs
