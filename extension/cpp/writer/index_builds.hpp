// Keeps the snapshots and commits that precede an index build from using the indexes of its table.
//
// All versions of a table share one list of indexes, which has no versions itself. So DuckDB looks up rows of an old
// snapshot or an old definition in a new index, and removes rows from it that were deleted before it existed.
//
// Invariants:
// - A new index has exactly the rows of the last commit, and those that its own transaction has deleted since.
// - A scan uses an index only if its transaction sees the table's newest definition, and every commit before the
//   table's last build.
// - No cleanup of a commit before that build changes an index of the table.
//
// Reproduction: journal/duckdb-faults/cleanup_fails_on_new_index.py
// Reproduction: journal/duckdb-faults/new_index_ignores_snapshots.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/storage/storage_lock.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"

#include <map>

namespace pailfs {

class IndexBuilds {
public:
	// Precedes the build of an index on `table` by `creator`. Requires the exclusive commit permit.
	void BeginBuild(DuckTransaction &creator, DuckTableEntry &table);
	// Returns the permit for the row changes of `transaction`, once none of its tables has a running build.
	rust::Box<Permit> LockRowCommits(const CommitGate &gate, DuckTransaction &transaction) const;
	// Returns once a running build has ended.
	static void WaitForBuild(const CommitGate &gate);
	// Initializes DuckDB's table scan, as an index scan only if the second invariant allows that.
	static unique_ptr<GlobalTableFunctionState> InitializeScan(ClientContext &context, TableFunctionInitInput &input);

	// The number of calls of BeginBuild. Its readers can outlive the database.
	const std::shared_ptr<std::atomic<idx_t>> build_count = std::make_shared<std::atomic<idx_t>>(0);

private:
	// Guards `preceding_commits`. A scan holds a shared lock while it reads the indexes.
	StorageLock lock;
	// The last commit before each table's last build, as long as a snapshot can precede that commit.
	std::map<DataTableInfo *, transaction_t> preceding_commits;
	// The table of the last build. The commit permit guards it.
	std::atomic<DataTableInfo *> built_table {nullptr};
};

} // namespace pailfs
