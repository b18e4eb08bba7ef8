// A result that is not fetched to its end keeps its transaction open, which would prevent a writer's checkpoints and
// pin a reader's replica. Once its query has computed all rows, it reads nothing more, so its snapshot can be given up.
//
// Reproduction: journal/duckdb-faults/unfetched_result_blocks_checkpoint.py
#pragma once

#include "common.hpp"

#include <functional>

namespace pailfs {

// Lets the queries of `context` compute a large result completely, although it is not fetched.
void EnlargeStreamingBuffer(ClientContext &context);

// Calls `callback` for each connection that is idle in an autocommit query that has computed all of its rows. The
// connection is locked meanwhile. `own_context` is the one that the caller has locked, if any. Other idle queries
// continue in the background, so that a later call finds them.
void ScanFinishedQueries(DatabaseInstance &instance, optional_ptr<ClientContext> own_context,
                         const std::function<void(ClientContext &)> &callback);

} // namespace pailfs
