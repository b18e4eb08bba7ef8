// Serializes the attaches of volumes in one instance. DuckDB evaluates IF NOT EXISTS before it calls the extension, and
// takes the name only afterwards, so a pool's concurrent attaches would fail, or open several writers.
//
// Reproduction: journal/duckdb-faults/concurrent_attach_if_not_exists_fails.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Lets `context` take the lock. To be called before its first task.
void RegisterAttachLock(ClientContext &context);

// Makes each task of the statement that `context` is binding start with AcquireAttachLock.
void RequestAttachLock(ClientContext &context);

// Waits until no other connection is attaching a volume, and excludes them until this thread's task ends.
// Returns early if the query is cancelled.
void AcquireAttachLock(ClientContext &context);

} // namespace pailfs
