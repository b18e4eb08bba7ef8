// Repeats a transaction's foreign key checks at its commit, while no other commit is in progress.
//
// DuckDB checks a foreign key only in the statement, against indexes that lack the changes of open transactions and
// have those of a commit that can still fail. So a child row could commit although its parent is deleted, or never
// saved. Here the later commit fails. Only keys count: a parent that is deleted and inserted again keeps its children.
//
// Reproductions: journal/duckdb-faults/foreign_key_misses_concurrent_delete.py
//                journal/duckdb-faults/foreign_key_accepts_failed_commit.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Throws if the commit of `transaction` would leave a child row without a parent. The caller must hold the commit
// permit until that commit has ended.
void CheckForeignKeys(DuckTransaction &transaction);

} // namespace pailfs
