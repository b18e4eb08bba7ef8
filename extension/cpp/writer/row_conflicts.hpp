// Makes the later commit of two conflicting changes of one row fail. `pailfs_duckdb::row_conflicts` has the rules.
//
// DuckDB compares deletes only with deletes, and an update only with those of the same column's values, or of its
// validity. An update would be lost beside an update to NULL, or beside a delete that moves or replaces its row.
//
// A transaction that reads a table, and drops or replaces it or a column, would likewise lose the commits that it
// cannot see. So would one that then converts a column, since it can have stored elsewhere what the conversion drops.
//
// Reproduction: journal/duckdb-faults/table_rebuild_loses_concurrent_row.py
// Reproduction: journal/duckdb-faults/overlapping_updates_lose_one.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "pailfs-extension/src/row_conflicts/bridge.rs.h"

namespace pailfs {

class RowConflicts {
public:
	// Throws if `transaction` conflicts with a commit that it cannot see, or one that has begun.
	void BeginCommit(DuckTransaction &transaction);
	// `commit_id` is 0 if the commit has failed. Only the first call for a transaction has an effect.
	void EndCommit(transaction_t transaction_id, transaction_t commit_id);

private:
	rust::Box<RecentCommits> commits = create_recent_commits();
};

} // namespace pailfs
