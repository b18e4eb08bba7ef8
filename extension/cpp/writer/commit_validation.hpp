// Finds every reason to refuse a commit before DuckDB has applied any part of it.
//
// DuckDB finds conflicts in the middle of a commit. Its revert then removes rows under running scans, and invalidates
// the instance if the transaction has replaced a key. The checks here repeat those of its LocalStorage::Flush and
// CommitState::CommitEntry.
//
// Reproduction: journal/duckdb-faults/conflict_in_commit_invalidates_instance.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Throws if `transaction` cannot commit. The caller holds the commit permit until that commit has ended.
void ValidateCommit(DuckTransaction &transaction);

} // namespace pailfs
