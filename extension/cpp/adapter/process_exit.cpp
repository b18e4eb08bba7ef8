#include "adapter/process_exit.hpp"

#include "common/background_references.hpp"
#include "common/background_task.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"

#include <optional>
#include <pthread.h>
#include <unistd.h>

// Keeps this library's statics, which in the static build include DuckDB's, from being destroyed. A host such as a JVM
// calls `exit` on another thread than the main one, and StopThreadsAtExit then runs after some of the destructors.
extern "C" int __cxa_atexit(void (*)(void *), void *, void *) noexcept { // NOLINT(bugprone-reserved-identifier)
	return 0;
}

// Replaces `__cxa_thread_atexit` in the static build's copy of DuckDB; see duckdb.mk. That copy's thread-local cache of
// settings is constructed later than the host's, and would be destroyed before a host's destructor that runs a query.
// The destructor of a pthread key runs after all thread-local destructors, and not at `exit`.
extern "C" int pailfs_defer_thread_local_destructor(void (*destructor)(void *), void *object, void *) noexcept {
	struct Entry {
		void (*destructor)(void *);
		void *object;
		Entry *next;
	};
	static const auto key = [] {
		auto destroy_objects = [](void *first_entry) {
			for (std::unique_ptr<Entry> entry(static_cast<Entry *>(first_entry)); entry; entry.reset(entry->next)) {
				entry->destructor(entry->object);
			}
		};
		pthread_key_t new_key {};
		return pthread_key_create(&new_key, destroy_objects) == 0 ? std::optional(new_key) : std::nullopt;
	}();
	// Without a key or memory, the object is never destroyed.
	if (!key) {
		return 0;
	}
	auto entry = new (std::nothrow) Entry {destructor, object, static_cast<Entry *>(pthread_getspecific(*key))};
	if (entry && pthread_setspecific(*key, entry) != 0) {
		delete entry;
	}
	return 0;
}

namespace pailfs {
namespace {

atomic<bool> is_exiting {false};

// The CLI destroys its shell before `exit`, and its planner hook reads the shell for every statement of the instance.
// A failed replay runs ROLLBACK, and ignores its error. The shell's close cancels a reader's replay before StopThreads
// has run, so that replay, which has no other statement, always rolls back without the planner.
struct ExitGuard : ClientContextState {
	void QueryBegin(ClientContext &context) override {
		auto is_replay = IsBackgroundWork();
		if ((is_replay || (is_exiting && gettid() != getpid())) && Settings::Get<DuckDBAPISetting>(context) == "cli") {
			if (is_replay) {
				context.transaction.Rollback(nullptr);
			}
			throw InterruptException();
		}
	}
};

void StopThreads() {
	is_exiting = true;
	stop_readers();
	StopBackgroundTasks();
}

} // namespace

void RegisterExitGuard(ClientContext &context) {
	context.registered_state->GetOrCreate<ExitGuard>("pailfs_exit_guard");
}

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
