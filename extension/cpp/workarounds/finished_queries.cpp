#include "workarounds/finished_queries.hpp"

#include "duckdb/execution/executor.hpp"
#include "duckdb/main/active_query_context.hpp"
#include "duckdb/main/client_config.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

constexpr idx_t STREAMING_BUFFER_BYTES = idx_t(64) << 20;

// A fetch runs part of a task on the client's thread, and keeps the rest for the next fetch, which may never come.
void ScheduleAbandonedTask(ClientContext &context) {
	auto &query = GetActiveQuery(context);
	if (!query || !query->executor || query->executor->HasError()) {
		return;
	}
	if (auto task = std::exchange(GetPartialTask(*query->executor), nullptr)) {
		TaskScheduler::GetScheduler(context).ScheduleTask(*task->token, task);
	}
}

bool HasFinishedQuery(ClientContext &context) {
	auto &query = GetActiveQuery(context);
	// A profile is rendered at the end of the query, from catalog entries that can be freed meanwhile.
	return context.transaction.IsAutoCommit() && context.transaction.HasActiveTransaction() && query &&
	       query->executor && !query->HasNextStatement() && query->executor->ExecutionIsFinished() &&
	       !query->executor->HasError() && !QueryProfiler::Get(context).IsEnabled();
}

} // namespace

void EnlargeStreamingBuffer(ClientContext &context) {
	auto &buffer_bytes = ClientConfig::GetConfig(context).max_streaming_buffer_size;
	static const auto DEFAULT_BUFFER_BYTES = ClientConfig().max_streaming_buffer_size;
	if (buffer_bytes == DEFAULT_BUFFER_BYTES) {
		buffer_bytes = STREAMING_BUFFER_BYTES;
	}
}

void ScanFinishedQueries(DatabaseInstance &instance, optional_ptr<ClientContext> own_context,
                         const std::function<void(ClientContext &)> &callback) {
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		if (context.get() == own_context.get()) {
			continue;
		}
		unique_lock<mutex> context_guard(GetContextLock(*context), std::try_to_lock);
		if (!context_guard) {
			continue;
		}
		ScheduleAbandonedTask(*context);
		if (HasFinishedQuery(*context)) {
			callback(*context);
		}
	}
}

} // namespace pailfs
