// Gives the true outcome to two failures of a writer's transaction that occur outside the commit of its volume.
//
// DuckDB commits the databases of a transaction in the reverse order of their first use, and keeps the earlier commits
// after a failure. So temporary tables could keep the rows of a transaction that the volume has refused. Here they
// commit after the volume, and their own failure says that the volume's changes are saved.
//
// An interrupt can also end a COMMIT before it reaches the volume, with an error that has no outcome.
//
// Reproduction: journal/duckdb-faults/failed_commit_keeps_temporary_rows.py
#pragma once

#include "common.hpp"

namespace pailfs {

// The outcome of a transaction that has failed, and can no longer commit.
constexpr const char *NOT_SAVED = "the transaction was not saved";

// Whether the commit of `transaction` has succeeded in `database`.
bool HasCommitted(MetaTransaction &transaction, AttachedDatabase &database);

// Makes the transaction of `context` commit its temporary tables after its writers.
void CommitTemporaryTablesLast(ClientContext &context);

// Applies the corrections to the later statements of `context`.
void RegisterFailedCommitState(ClientContext &context);

} // namespace pailfs
