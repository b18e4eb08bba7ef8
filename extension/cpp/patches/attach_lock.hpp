// Serializes the attaches of one name or one volume in an instance. DuckDB evaluates IF NOT EXISTS and OR REPLACE
// before it calls the extension, and takes the name only afterwards, so a pool's concurrent attaches would fail, or
// open several writers.
//
// Reproduction: journal/duckdb-faults/concurrent_attach_if_not_exists_fails.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Lets `context` take the lock. To be called before its first task.
void RegisterAttachLock(ClientContext &context);

// Selects the lock of `name`, and of `url` if there is one. Each later task of the statement of `context` starts with
// AcquireAttachLock.
void RequestAttachLock(ClientContext &context, const Identifier &name, const string &url = "");

// Waits until no other connection is attaching that name or URL, and excludes them until this thread's task ends.
// Returns early if the query is cancelled.
void AcquireAttachLock(ClientContext &context);

} // namespace pailfs
