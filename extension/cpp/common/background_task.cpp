#include "common/background_task.hpp"

#include "common/cancellation.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/connection.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"

#include <condition_variable>
#include <optional>
#include <pthread.h>
#include <unistd.h>

namespace pailfs {
namespace {

constexpr auto INTERRUPT_CHECK_INTERVAL = std::chrono::milliseconds(20);
// `exit` and `fork` cannot be interrupted, so they wait this long for a task. `exit` then cancels it,
// and so does a wait that has been interrupted.
constexpr uint64_t TIMEOUT_MILLISECONDS = 10000;
// DuckDB's binder recurses, so the thread gets the stack of a main thread.
constexpr size_t STACK_BYTES = size_t(8) << 20U;

enum class Waiter : uint8_t { CLIENT, EXIT, FORK };

} // namespace

// A forked child has neither the thread nor usable locks, so it only frees this object.
class BackgroundTask::Run {
public:
	Run(DatabaseInstance &instance, Task task, std::function<void()> cancel_task)
	    : instance(instance), task(std::move(task)), cancel_task(std::move(cancel_task)) {
	}

	bool TryStartThread() {
		pthread_attr_t attributes;
		pthread_attr_init(&attributes);
		pthread_attr_setstacksize(&attributes, STACK_BYTES);
		auto run_thread = [](void *run) -> void * { return static_cast<Run *>(run)->RunTask(), nullptr; };
		lock_guard<mutex> guard(lock);
		is_joinable = pthread_create(&thread, &attributes, run_thread, this) == 0;
		pthread_attr_destroy(&attributes);
		return is_joinable;
	}

	void WaitForRelease() {
		unique_lock<mutex> guard(lock);
		state_changed->wait(guard, [&] { return stage != Stage::STARTED; });
	}

	void JoinThread(Waiter waiter = Waiter::CLIENT) {
		if (getpid() != process_id) {
			std::ignore = state_changed.release();
			return;
		}
		unique_lock<mutex> guard(lock);
		auto has_ended = [&] { return !is_joinable || stage == Stage::ENDED; };
		// GCC 12's ThreadSanitizer misses a wait with the steady clock.
		auto get_deadline = [] { return std::chrono::system_clock::now() + INTERRUPT_CHECK_INTERVAL; };
		auto started_at = std::chrono::steady_clock::now();
		for (bool is_interrupted = false; !state_changed->wait_until(guard, get_deadline(), has_ended);) {
			auto waited =
			    static_cast<uint64_t>((std::chrono::steady_clock::now() - started_at) / std::chrono::milliseconds(1));
			// The check can take Python's lock, under which `fork` waits here.
			guard.unlock();
			is_interrupted = is_interrupted || (waiter == Waiter::CLIENT && is_wait_interrupted(waited));
			guard.lock();
			// This ends only a call that the store blocks, as it would inside a commit.
			if (is_interrupted && context) {
				context->Interrupt();
			}
			if (waited >= TIMEOUT_MILLISECONDS && !has_ended() && (is_interrupted || waiter != Waiter::CLIENT)) {
				if (waiter == Waiter::FORK) {
					return;
				}
				cancel_task();
			}
		}
		if (std::exchange(is_joinable, false)) {
			pthread_join(thread, nullptr);
		}
	}

private:
	enum class Stage : uint8_t { STARTED, RELEASED, ENDED };

	void SetStage(Stage new_stage) {
		lock_guard<mutex> guard(lock);
		stage = new_stage;
		state_changed->notify_all();
	}

	void SetContext(optional_ptr<ClientContext> new_context) {
		lock_guard<mutex> guard(lock);
		context = new_context;
	}

	void RunTask() {
		pthread_setname_np(pthread_self(), "pailfs-task");
		std::optional<Connection> connection;
		try {
			auto own_task = std::exchange(task, nullptr);
			auto &own_context = *connection.emplace(Connection::CreateInternal(instance)).context;
			EnableCancellation(own_context);
			SetContext(own_context);
			own_task(own_context, [&] { SetStage(Stage::RELEASED); });
		} catch (std::exception &) { // NOLINT(bugprone-empty-catch): the task reports its own failures
		}
		SetContext(nullptr);
		connection.reset();
		SetStage(Stage::ENDED);
	}

	DatabaseInstance &instance;
	Task task;
	const std::function<void()> cancel_task;
	const pid_t process_id = getpid();
	mutex lock;
	// Its destructor would wait for a thread that a forked child lacks.
	std::unique_ptr<std::condition_variable> state_changed = std::make_unique<std::condition_variable>();
	Stage stage = Stage::STARTED;
	// The connection of the running task.
	optional_ptr<ClientContext> context;
	pthread_t thread {};
	bool is_joinable = false;
};

namespace {

// Runs that may not have been joined. A `BackgroundTask` owns each until it has joined it.
class RunList {
public:
	void AddRun(const std::shared_ptr<BackgroundTask::Run> &run) {
		runs.erase(std::remove_if(runs.begin(), runs.end(), [](auto &other) { return other.expired(); }), runs.end());
		runs.push_back(run);
	}
	void JoinThreads(Waiter waiter) const {
		for (auto &entry : runs) {
			if (auto run = entry.lock()) {
				run->JoinThread(waiter);
			}
		}
	}

private:
	std::vector<std::weak_ptr<BackgroundTask::Run>> runs;
};

struct OwnerState : ClientContextState, RunList {
	~OwnerState() override {
		// An idle connection keeps its interrupt flag until its next query.
		RunOutsideQuery([&] { JoinThreads(Waiter::CLIENT); });
	}
};

// These are never destroyed. See adapter/process_exit.cpp.
mutex process_lock;
RunList process_runs;
bool is_exiting = false;

void JoinAllThreads(Waiter waiter) {
	unique_lock<mutex> guard(process_lock);
	is_exiting |= waiter == Waiter::EXIT;
	auto runs = process_runs;
	guard.unlock();
	runs.JoinThreads(waiter);
}

// A child would inherit the locks that a task holds, such as the one that the close of a connection needs.
void PrepareFork() {
	JoinAllThreads(Waiter::FORK);
	process_lock.lock();
}

} // namespace

int BackgroundTask::GetProcessId() {
	return getpid();
}

BackgroundTask::~BackgroundTask() {
	Stop();
}

bool BackgroundTask::TryStart(ClientContext &owner, Task task) {
	static std::once_flag registration;
	std::call_once(registration,
	               [] { pthread_atfork(PrepareFork, [] { process_lock.unlock(); }, [] { process_lock.unlock(); }); });
	lock_guard<mutex> guard(lock);
	if (last_run) {
		last_run->JoinThread();
	}
	auto run = std::make_shared<Run>(*owner.db, std::move(task), cancel_task);
	owner.registered_state->GetOrCreate<OwnerState>("pailfs_background_tasks")->AddRun(run);
	{
		lock_guard<mutex> process_guard(process_lock);
		process_runs.AddRun(run);
		if (is_stopped || is_exiting || !run->TryStartThread()) {
			return false;
		}
	}
	last_run = std::move(run);
	last_run->WaitForRelease();
	return true;
}

void BackgroundTask::Stop() {
	unique_lock<mutex> guard(lock, std::defer_lock);
	if (GetProcessId() == process_id) {
		guard.lock();
	}
	is_stopped = true;
	if (last_run) {
		last_run->JoinThread();
	}
}

void StopBackgroundTasks() {
	JoinAllThreads(Waiter::EXIT);
}

} // namespace pailfs
