// Lets a call that blocks in Rust see the cancellation of the query that its thread works for.
#pragma once

#include "common.hpp"

namespace pailfs {

// Follows the queries and tasks of `context` from now on.
void RegisterCancellationState(ClientContext &context);

// Lets an interrupt of `context`, or a SIGINT, end this thread's blocked calls. A query's own threads need no call.
void EnableCancellation(ClientContext &context);

} // namespace pailfs
