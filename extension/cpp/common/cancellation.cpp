#include "common/cancellation.hpp"

#include "common/background_references.hpp"
#include "common/thread_values.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

weak_ptr<ClientContext> &GetRunningContext() {
	return GetThreadValue<weak_ptr<ClientContext>, struct RunningContext>();
}

// A thread of DuckDB's pool works for that context only during a task of it.
thread_local bool is_client_thread = false;
thread_local idx_t task_depth = 0;
thread_local idx_t exemption_depth = 0;
thread_local Executor *scanning_executor = nullptr;

struct CancellationState : ClientContextState {
	static CancellationState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<CancellationState>("pailfs_cancellation");
	}
	void QueryBegin(ClientContext &context) override {
		GetRunningContext() = context.shared_from_this();
		is_client_thread = true;
		initial_sigint_count = install_sigint_observer();
	}
	void QueryEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		initial_sigint_count = UINT64_MAX;
		// DuckDB sets the flag for any failure. It would cancel this thread's next wait outside a query.
		if (error && error->HasError()) {
			context.ClearInterrupt();
		}
	}
	void OnTaskStart(ClientContext &context) override {
		GetRunningContext() = context.shared_from_this();
		task_depth++;
	}
	void OnTaskStop(ClientContext &) override {
		// The task that loads the extension has started without this state.
		task_depth -= task_depth > 0 ? 1 : 0;
	}

	// The SIGINT count at the query's start. If the main thread has started it, a later SIGINT cancels it on all
	// threads.
	atomic<uint64_t> initial_sigint_count {UINT64_MAX};
	const std::shared_ptr<atomic<idx_t>> exemption_count = std::make_shared<atomic<idx_t>>(0);
};

} // namespace

void RegisterCancellationState(ClientContext &context) {
	CancellationState::Get(context);
}

void EnableCancellation(ClientContext &context) {
	GetRunningContext() = context.shared_from_this();
	is_client_thread |= task_depth == 0;
	install_sigint_observer();
}

bool IsInsideTask() {
	return task_depth > 0;
}

shared_ptr<ClientContext> FindRunningContext() {
	return is_client_thread || task_depth > 0 ? GetRunningContext().lock() : nullptr;
}

bool IsRunningTask() {
	return task_depth > 0;
}

void RunOutsideQuery(const std::function<void()> &call) {
	auto context = std::exchange(GetRunningContext(), {});
	call();
	GetRunningContext() = context;
}

bool IsExecutorCancelled(Executor &executor) {
	// The thread that cancels holds the executor's lock while it waits for a scan.
	return __atomic_load_n(&GetCancellationFlag(executor), __ATOMIC_RELAXED);
}

ScanCancellation::ScanCancellation(Executor &executor) : outer_executor(std::exchange(scanning_executor, &executor)) {
}

ScanCancellation::~ScanCancellation() {
	scanning_executor = outer_executor;
}

TimeoutExemption::TimeoutExemption() {
	exemption_depth++;
	if (auto context = FindRunningContext()) {
		exemption_count = CancellationState::Get(*context).exemption_count;
		++*exemption_count;
	}
}

TimeoutExemption::~TimeoutExemption() {
	exemption_depth--;
	if (exemption_count) {
		--*exemption_count;
	}
}

bool IsQueryInterrupted() {
	if (IsBackgroundWorkAbandoned() || (scanning_executor && IsExecutorCancelled(*scanning_executor))) {
		return true;
	}
	auto context = GetRunningContext().lock();
	return context &&
	       (context->IsInterrupted() || count_sigints() > CancellationState::Get(*context).initial_sigint_count);
}

bool IsQueryTimedOut(uint64_t blocked_milliseconds) {
	auto context = FindRunningContext();
	auto timeout_milliseconds = context ? Settings::Get<MaxExecutionTimeSetting>(*context) : 0;
	if (timeout_milliseconds <= 0 || exemption_depth > 0 || *CancellationState::Get(*context).exemption_count > 0) {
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
