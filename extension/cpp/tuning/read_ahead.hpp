// The defaults of `async_threads` and `read_ahead_depth`. See journal/socket-io.md.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Replaces DuckDB's defaults, which keep too few reads in flight for the latency of a bucket.
void SetReadAheadDefaults(DatabaseInstance &instance);

// Adapts the default depth to `plan` and to the current `memory_limit`, until the statement ends.
void AdaptReadAheadDepth(ClientContext &context, LogicalOperator &plan);

} // namespace pailfs
