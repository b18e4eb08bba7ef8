// Lets a call that blocks in Rust see the cancellation of the query that its thread works for.
#pragma once

#include "common.hpp"

#include <functional>

namespace pailfs {

// Follows the queries and tasks of `context` from now on.
void RegisterCancellationState(ClientContext &context);

// Lets an interrupt of `context`, or a SIGINT, end this thread's blocked calls. A query's own threads need no call.
void EnableCancellation(ClientContext &context);

// Whether the calling thread is executing a task of any query, or a function that the task has called.
bool IsInsideTask();

// Returns the connection that the calling thread works for, or null.
shared_ptr<ClientContext> FindRunningContext();

// Whether the calling thread is inside a task of a query.
bool IsRunningTask();

// Runs `call`, whose waits no interrupt of this thread's last connection ends. A SIGINT still does.
void RunOutsideQuery(const std::function<void()> &call);

// Whether the query of `executor` has ended, and waits for its remaining tasks.
bool IsExecutorCancelled(Executor &executor);

// For its lifetime, the end of the query of `executor` ends the blocked calls of this thread, which only scans.
class ScanCancellation {
public:
	explicit ScanCancellation(Executor &executor);
	ScanCancellation(const ScanCancellation &) = delete;
	~ScanCancellation();

private:
	Executor *outer_executor;
};

// For its lifetime, `max_execution_time` ends no wait of the calling thread, nor of the other threads of its query.
class TimeoutExemption {
public:
	TimeoutExemption();
	TimeoutExemption(const TimeoutExemption &) = delete;
	~TimeoutExemption();

private:
	std::shared_ptr<atomic<idx_t>> exemption_count;
};

} // namespace pailfs
