// Runs a reader's statement on the thread that submitted it, until it proves long or waits for a block.
//
// DuckDB wakes a worker for each task, and a short query has about twenty. Here the tasks are queued without a wake-up,
// and the client's thread takes them, as it does whenever the workers are busy. `pailfs_duckdb::wakeups` delivers the
// wake-ups later, after a delay that `pailfs_duckdb::statement_history` chooses.
//
// This needs RedirectHostCalls, so it has no effect in a statically linked host.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterCallingThreadExecution(DatabaseInstance &instance);

// To be called for a statement that runs without having been bound.
void SelectCallingThread(ClientContext &context, const StatementProperties &properties);

// Whether the current statement of `context` has been bound, and those of its shape have lately taken little work.
bool IsStatementShort(ClientContext &context);

} // namespace pailfs
