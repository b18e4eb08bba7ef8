// Answers a query on a reader with the recorded result of an equal one, while no commit can have changed that.
//
// A hit is parsed, and then neither bound, optimized nor executed. It pins its version as a miss would, so holds,
// staleness limits and revocations apply. A miss runs its unchanged plan. See journal/result-cache.md.
#pragma once

#include "common.hpp"

namespace pailfs {

// To be called after the other planner extensions have been registered.
void RegisterResultCache(DatabaseInstance &instance);

// Lets the statements of a new connection use the cache.
void RegisterResultState(ClientContext &context);

} // namespace pailfs
