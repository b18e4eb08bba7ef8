// A task on a thread of its own, with a connection of its own. That connection keeps the instance alive, whose close
// must not move to this thread. So the connection that starts the task waits for it when it closes, and so do `exit`
// and `fork`.
#pragma once

#include "common.hpp"

#include <functional>

namespace pailfs {

class BackgroundTask {
public:
	// Lets the call of `TryStart` return.
	using ReleaseCaller = std::function<void()>;
	using Task = std::function<void(ClientContext &, const ReleaseCaller &)>;
	class Run;

	// `cancel_task` must end the task's blocked calls. It is called if a wait for the task times out.
	explicit BackgroundTask(std::function<void()> cancel_task) : cancel_task(std::move(cancel_task)) {
	}
	BackgroundTask(const BackgroundTask &) = delete;
	~BackgroundTask();

	// Waits for the previous task, and starts `task`. Returns once that has called its second argument, or has ended.
	// Returns false if no thread can start, and after `Stop`. An exception only ends the task.
	bool TryStart(ClientContext &owner, Task task);
	// Waits for the running task.
	void Stop();

private:
	const std::function<void()> cancel_task;
	mutex lock;
	bool is_stopped = false;
	std::shared_ptr<Run> last_run;
	const int process_id = GetProcessId();

	static int GetProcessId();
};

// Waits for the tasks of all instances. No further one starts.
void StopBackgroundTasks();

} // namespace pailfs
