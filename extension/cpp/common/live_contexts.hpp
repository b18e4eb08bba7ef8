// Lists an instance's client contexts. DuckDB's own list omits one whose connection has been closed, although a result,
// such as an Arrow stream, can keep it alive with its query and its transaction.
#pragma once

#include "common.hpp"

namespace pailfs {

// Adds `context` to the list until it is destroyed.
void RegisterLiveContext(ClientContext &context);

// Can be called in a forked child.
vector<shared_ptr<ClientContext>> ListLiveContexts(DatabaseInstance &instance);

} // namespace pailfs
