#include "adapter/cancellation.hpp"

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"

namespace pailfs {
namespace {

thread_local weak_ptr<ClientContext> running_context;

struct CancellationState : ClientContextState {
	static CancellationState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<CancellationState>("pailfs_cancellation");
	}
	void QueryBegin(ClientContext &context) override {
		running_context = context.shared_from_this();
		initial_sigint_count = install_sigint_observer();
		deliver_deferred_sigint();
	}
	void QueryEnd() override {
		initial_sigint_count = UINT64_MAX;
	}
	void OnTaskStart(ClientContext &context) override {
		running_context = context.shared_from_this();
	}

	// A later SIGINT cancels the query, on all threads that work for it, if the main thread has started it.
	atomic<uint64_t> initial_sigint_count {UINT64_MAX};
};

} // namespace

void RegisterCancellationState(ClientContext &context) {
	CancellationState::Get(context);
}

void EnableCancellation(ClientContext &context) {
	running_context = context.shared_from_this();
	install_sigint_observer();
}

bool IsQueryInterrupted() {
	auto context = running_context.lock();
	return context &&
	       (context->IsInterrupted() || count_sigints() > CancellationState::Get(*context).initial_sigint_count);
}

bool IsQueryTimedOut(uint64_t blocked_milliseconds) {
	auto context = running_context.lock();
	auto timeout_milliseconds = context ? Settings::Get<MaxExecutionTimeSetting>(*context) : 0;
	if (timeout_milliseconds <= 0) {
		return false;
	}
	try {
		context->BlockingInterruptCheck();
	} catch (InterruptException &) {
		return true;
	}
	// A statement that is only being bound has no deadline.
	return blocked_milliseconds > NumericCast<uint64_t>(timeout_milliseconds);
}

} // namespace pailfs
