#include "patches/attach_lock.hpp"

#include "common/instance_state.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <thread>

namespace pailfs {
namespace {

// How often a connection that waits for the lock checks it, and checks for an interrupt.
constexpr auto INTERRUPT_CHECK_INTERVAL = std::chrono::milliseconds(10);

// The number of nested tasks that this thread is running, now and when it took `attach_token`.
thread_local idx_t task_depth = 0;
thread_local idx_t attach_depth = 0;
thread_local std::shared_ptr<ClientContext *> attach_token;

class AttachLockState : public ClientContextState {
public:
	static AttachLockState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<AttachLockState>("pailfs_attach_lock");
	}
	void QueryBegin(ClientContext &) override {
		is_requested = false;
	}
	void OnTaskStart(ClientContext &context) override {
		task_depth++;
		if (is_requested) {
			AcquireAttachLock(context);
		}
	}
	void OnTaskStop(ClientContext &) override {
		if (task_depth == attach_depth) {
			attach_token.reset();
		}
		// LOAD registers this state inside a task, so that task calls OnTaskStop without OnTaskStart.
		task_depth -= task_depth > 0;
	}

	atomic<bool> is_requested {false};
};

} // namespace

void RegisterAttachLock(ClientContext &context) {
	AttachLockState::Get(context);
}

void RequestAttachLock(ClientContext &context) {
	AttachLockState::Get(context).is_requested = true;
}

void AcquireAttachLock(ClientContext &context) {
	auto &state = InstanceState::Get(*context.db);
	unique_lock<mutex> guard(state.lock);
	// Outside a task, DuckDB attaches only the main database, before there is another connection.
	if (task_depth == 0 || attach_token) {
		return;
	}
	// The tasks of one connection share the token, since one can wait for another.
	while ((attach_token = state.attach_token.lock()) && *attach_token != &context) {
		attach_token.reset();
		if (context.IsInterrupted()) {
			return;
		}
		guard.unlock();
		std::this_thread::sleep_for(INTERRUPT_CHECK_INTERVAL);
		guard.lock();
	}
	if (!attach_token) {
		state.attach_token = attach_token = std::make_shared<ClientContext *>(&context);
	}
	attach_depth = task_depth;
}

} // namespace pailfs
