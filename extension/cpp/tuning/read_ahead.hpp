// Moves the read-ahead of a table scan from the instance's thread pools to threads of that scan. Both of DuckDB's
// pools run its loads, so one scan that waits for the store would stop all queries. See journal/read-ahead-threads.md.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/parallel/task_executor.hpp"
#include "pailfs-extension/src/read_ahead/bridge.rs.h"

#include <optional>

namespace pailfs {

struct LoadScheduler;

class ReadAhead {
public:
	// `stock_state` is the global state of DuckDB's table scan. It must not have started, and must outlive this object.
	ReadAhead(ClientContext &context, GlobalTableFunctionState &stock_state);
	~ReadAhead();

	// To be called after each call of the scan, which can queue loads.
	void StartLoads();

private:
	Executor &query;
	shared_ptr<LoadScheduler> scheduler;
	shared_ptr<TaskExecutor> loads;
	// Runs `loads` in DuckDB's pools if the process can start no thread.
	shared_ptr<TaskExecutor> pool_executor;
	std::optional<rust::Box<ReadAheadThreads>> threads;
};

} // namespace pailfs
