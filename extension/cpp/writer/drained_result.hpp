// Lets a client materialize a result that idle_results.cpp has made a stream.
//
// Until a result's first fetch, its query waits for the client's choice between the two. DuckDB has no materialized
// rows for a client that chooses after the extension.
//
// Reproduction: journal/duckdb-faults/unfetched_result_blocks_checkpoint.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Makes a materialization of the result of `context` take its rows from the streaming buffer. Requires the context
// lock, and that the query's execution has finished.
void EnableLateMaterialization(ClientContext &context);

} // namespace pailfs
