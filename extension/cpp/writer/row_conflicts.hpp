// Makes the later commit of two overlapping changes of one row fail.
//
// DuckDB compares deletes only with deletes, and an update only with those of the same column's values, or of its
// validity. An update would be lost beside an update to NULL, or beside a delete that moves or replaces its row.
//
// A transaction that reads a table, and drops or replaces it or a column, would likewise lose the commits that it
// cannot see.
//
// Reproduction: journal/duckdb-faults/table_rebuild_loses_concurrent_row.py
// Reproduction: journal/duckdb-faults/overlapping_updates_lose_one.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

#include <bitset>
#include <map>
#include <set>

namespace pailfs {

class RowConflicts {
public:
	// Throws if `transaction` conflicts with a commit that it cannot see, or one that has begun.
	void BeginCommit(DuckTransaction &transaction);
	// `commit_id` is 0 if the commit has failed. Only the first call for a transaction has an effect.
	void EndCommit(transaction_t transaction_id, transaction_t commit_id);

private:
	// The changed rows of each vector, by its table and its first row id.
	using RowSet = std::map<std::pair<DataTableInfo *, idx_t>, std::bitset<STANDARD_VECTOR_SIZE>>;
	struct ChangedRows {
		RowSet updated;
		RowSet deleted;
		// Every table with an inserted, updated or deleted row.
		std::set<DataTableInfo *> tables;
	};

	static ChangedRows ListChangedRows(DuckTransaction &transaction);
	static void CheckDroppedData(DuckTransaction &transaction, const std::set<DataTableInfo *> &changed_tables);
	static void CheckDisjoint(const RowSet &own_rows, const RowSet &other_rows);

	mutex lock;
	// The key is the transaction id during a commit, and then the commit id. Transaction ids sort after all commit ids,
	// so no snapshot sees them.
	std::map<transaction_t, ChangedRows> commits;
};

} // namespace pailfs
