// Has the daemon download the stored blocks that the replay of a WAL's updates and deletes reads. DuckDB reads them one
// at a time. See journal/bugs/scattered-updates-block-readers.md.
#pragma once

#include "common.hpp"
#include "tuning/wal_entries.hpp"

namespace pailfs {

// Reads ahead of one replay. Does not wait for the downloads.
class ReplayPrefetch {
public:
	// With `uses_delta_indexes`, only a commit that changes the catalog reads the keys of its deleted rows.
	ReplayPrefetch(AttachedDatabase &database, bool uses_delta_indexes, string wal_path = "");

	// To be called before each replayed transaction. Announces the commits up to the first that alters a table or adds
	// stored rows. After an error, the database must be discarded.
	void PrefetchCommits();
	// To be called once for each replayed commit.
	void RecordReplayedCommit();

private:
	AttachedDatabase &database;
	// Empty for the WAL of `database`, and otherwise the path of a later part.
	string wal_path;
	bool uses_delta_indexes;
	std::unique_ptr<WalEntries> entries;
	bool is_finished = false;
	// The number of announced commits that have not been replayed.
	idx_t pending_commit_count = 0;
};

} // namespace pailfs
