#include "adapter/process_exit.hpp"

#include "common/background_task.hpp"

#include <unistd.h>

// Keeps this library's statics, which in the static build include DuckDB's, from being destroyed. A host such as a JVM
// calls `exit` on another thread than the main one, and StopThreadsAtExit then runs after some of the destructors.
extern "C" int __cxa_atexit(void (*)(void *), void *, void *) noexcept { // NOLINT(bugprone-reserved-identifier)
	return 0;
}

namespace pailfs {
namespace {

void StopThreads() {
	stop_readers();
	StopBackgroundTasks();
}

} // namespace

// `exit` destroys DuckDB's statics while a background thread can be using them. It first runs the thread-local
// destructors of its caller, and then the `atexit` handlers, after those of any static that was constructed later.
void StopThreadsAtExit() {
	struct MainThreadGuard {
		~MainThreadGuard() {
			if (gettid() == getpid()) {
				StopThreads();
			}
		}
	};
	thread_local MainThreadGuard guard;
	// A handler cannot be removed, and later calls seldom follow a new static. So only calls 1, 2, 4, 8... add one.
	static atomic<uint64_t> call_count {0};
	if (auto count = ++call_count; (count & (count - 1)) == 0) {
		on_exit([](int, void *) { StopThreads(); }, nullptr);
	}
}

} // namespace pailfs
