// Records a statement's result as bytes while it is sent to the client, and builds a plan that returns it again.
#pragma once

#include "common.hpp"
#include "duckdb/planner/bound_statement.hpp"

namespace pailfs {

// Receives the column names, types and rows of a complete result, or an empty text if they cannot be recorded. Any
// thread of the query can call it, at most once. It is not called for a query that fails or is abandoned.
using ResultReceiver = std::function<void(const string &payload)>;

// Records the result of the statement that `context` is planning, without changing its plan. The connection must have
// no result collector of its own.
void RecordNextResult(ClientContext &context, ResultReceiver receiver);
// To be called when that statement has ended.
void CancelRecording(ClientContext &context);

// Returns a statement with the recorded result `payload`, which `owner` keeps alive. `origin` is shown in a profile.
BoundStatement BindRecordedResult(Binder &binder, rust::Slice<const uint8_t> payload, std::shared_ptr<const void> owner,
                                  InsertionOrderPreservingMap<string> origin);

} // namespace pailfs
