// Keeps a transaction's sequence values outside its undo buffer until it commits.
//
// DuckDB updates a sequence's undo entry through a reference, without pinning its block. After an eviction it writes to
// freed memory, and the WAL gets an older value, so that readers and the next writer repeat ids.
//
// Reproduction: journal/duckdb-faults/fetched_row_is_not_committed.py
// Reproduction: journal/duckdb-faults/eviction_loses_sequence_value.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Gives each sequence that `transaction` can see a value outside the undo buffer. To be called before each statement
// that can advance a sequence, in the transaction that executes it.
void ReserveSequenceValues(ClientContext &context, DuckTransaction &transaction);

// Adds the undo entries of the sequences that `transaction` has advanced. To be called before its commit.
void SaveSequenceValues(ClientContext &context, DuckTransaction &transaction);

// Makes each commit to the WAL save every sequence that any transaction has advanced. A committed row can contain a
// value that another transaction has drawn, and DuckDB saves that only if the other one commits too.
class SavedSequences {
public:
	// Both require the commit permit, from the first call to the second.
	void AddUnsavedValues(DuckTransaction &transaction);
	void RecordCommit();

private:
	// The `usage_count` of each sequence, by its oid.
	unordered_map<idx_t, uint64_t> saved_counts, pending_counts;
};

} // namespace pailfs
