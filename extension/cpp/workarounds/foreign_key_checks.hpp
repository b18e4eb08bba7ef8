// Repeats a transaction's foreign key checks at its commit, while no other commit is in progress.
//
// DuckDB checks a foreign key only in the statement, against indexes that lack the changes of open transactions and
// have those of a commit that can still fail. So a child row could commit although its parent is deleted, or never
// saved. Here the later commit fails. Only keys count: a parent that is deleted and inserted again keeps its children.
//
// A check also invalidates the instance if two children with one key were deleted during a checkpoint that is still
// running. So a commit that deletes children waits for the end of a checkpoint, as an UPDATE does.
//
// Reproductions: journal/duckdb-faults/foreign_key_misses_concurrent_delete.py
//                journal/duckdb-faults/foreign_key_accepts_failed_commit.py
//                journal/duckdb-faults/foreign_key_fails_during_checkpoint.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// If `transaction` deletes from a table that has a foreign key, waits for a running checkpoint and blocks the next.
void ExcludeCheckpointsIfDeletingChildren(DuckTransaction &transaction);

// Whether `transaction` inserts into a table that has a foreign key, or deletes from one that a foreign key references.
bool RequiresForeignKeyCheck(DuckTransaction &transaction);

// Throws if the commit of `transaction` would leave a child row without a parent. If RequiresForeignKeyCheck, the
// caller must hold the exclusive commit permit until that commit has ended.
void CheckForeignKeys(DuckTransaction &transaction);

} // namespace pailfs
