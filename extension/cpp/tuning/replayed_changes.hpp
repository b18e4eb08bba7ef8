// Reports what a replica's new commits change to the reader's change log. See `pailfs_duckdb::changes`.
//
// Appended rows are found by the tables' sizes, since a bulk load leaves no trace in its transaction.
#pragma once

#include "common.hpp"

namespace duckdb {
class DuckTransaction;
}

namespace pailfs {

class ReplayedChanges {
public:
	explicit ReplayedChanges(AttachedDatabase &database);
	ReplayedChanges(const ReplayedChanges &) = delete;
	~ReplayedChanges();

	// To be called before each transaction of a replay starts.
	void PrepareTransaction();
	// To be called before each commit. Every replay must give each commit of the WAL a transaction of its own.
	void RecordCommit(DuckTransaction &transaction);
	// To be called after each successful replay.
	void SubmitReport(bool is_wal_unreliable);

private:
	struct NewChanges;

	AttachedDatabase &database;
	uint64_t commit_count = 0;
	bool has_replayed = false;
	// Set from the first commit that the log lacks to the end of the replay.
	std::unique_ptr<NewChanges> new_changes;
};

} // namespace pailfs
