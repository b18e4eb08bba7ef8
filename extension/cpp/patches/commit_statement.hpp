// Runs a writer's COMMIT after its statement's execution, as DuckDB runs the commit of an autocommit statement.
//
// DuckDB runs COMMIT as a task, on any thread. Meanwhile the caller's thread reports an interrupt as the statement's
// error, even if the task then saves the transaction.
//
// DuckDB also reports success for the COMMIT of an aborted transaction, which it rolls back. Here that COMMIT fails.
//
// Reproduction: journal/duckdb-faults/aborted_commit_returns.py
// Reproduction: journal/duckdb-faults/interrupt_hides_saved_commit.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// Whether `Connection::Commit` of DuckDB's C++ API has started the calling rollback hook, which has these arguments.
bool IsInsideCommitMethod(MetaTransaction &transaction, ClientContext &context, optional_ptr<ErrorData> error);

// Makes `Connection::Commit` of DuckDB's C++ API fail for an aborted transaction, as the statement does.
void RegisterAbortedCommitCheck(ClientContext &context);

// Replaces `plan` if it is a COMMIT. The replacement behaves as DuckDB's in a transaction that has changed no writer.
void DeferCommitStatement(unique_ptr<LogicalOperator> &plan);

} // namespace pailfs
