// Keeps a transaction from committing if its foreign key checks can have relied on a commit that has failed.
//
// A commit changes the indexes first, and can then fail and revert them. A check reads them without a snapshot, so it
// can accept a parent that is never saved. Therefore the commits that change foreign keys exclude each other, and one
// that fails also fails each later one whose transaction was inside a statement meanwhile.
//
// Reproduction: journal/duckdb-faults/foreign_key_accepts_failed_commit.py
#pragma once

#include "common.hpp"
#include "workarounds/running_transactions.hpp"

namespace pailfs {

// Whether `transaction` inserts into or deletes from a table at either end of a foreign key.
bool ChangesForeignKeys(DuckTransaction &transaction);

// The commit of such a transaction. The exclusive commit permit must outlive it.
class ForeignKeyCommit {
public:
	// Throws if `transaction` must not commit.
	ForeignKeyCommit(RunningTransactions &transactions, DuckTransaction &transaction) : transactions(transactions) {
		transactions.CheckRevertedKeys(transaction);
	}
	void RecordFailure() {
		transactions.RecordRevertedKeys(started_at);
	}

private:
	RunningTransactions &transactions;
	const std::chrono::steady_clock::time_point started_at = std::chrono::steady_clock::now();
};

} // namespace pailfs
