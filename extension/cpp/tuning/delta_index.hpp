// Keeps a reader's replays out of the checkpointed ART indexes. See journal/delta-indexes.md.
//
// An index scan returns the row ids of an entry's index and of its `deleted_rows_in_use`, and the fetch omits the rows
// that its transaction cannot see. So the checkpointed ART, the stored index, becomes `deleted_rows_in_use`, where
// nothing modifies it, and an empty ART, the delta, receives the replayed rows. Deleted rows stay in both. This is only
// correct for a database that checks no constraint, never checkpoints, and is discarded after a failed replay.
//
// The keys of an index that no query has used are only collected, and inserted at its first lookup. A delta that
// outgrows `memory_limit` is abandoned, so queries scan the table until the next checkpoint.
//
// Invariant: a delta has the index type ART only while its entry has all keys. DuckDB scans no other type.
#pragma once

#include "common.hpp"
#include "duckdb/common/types/column/column_data_collection.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

#include <list>
#include <optional>

namespace pailfs {

class DeltaIndex : public ART {
public:
	// `stored_info` describes the stored index, if that has not been built yet.
	DeltaIndex(const ART &definition, std::optional<IndexStorageInfo> stored_info);

	// Returns the index of `entry` if it is a delta. Requires the entry's lock, or that no query can reach it.
	static optional_ptr<DeltaIndex> FindDelta(IndexEntry &entry);
	// Builds the stored index of `entry`, which reads no block, and inserts the deferred keys. Requires the entry's
	// exclusive lock.
	void BuildStoredIndex(IndexEntry &entry);

	using ART::Insert;
	ErrorData Insert(IndexLock &lock, DataChunk &chunk, Vector &row_ids, IndexAppendInfo &info) override;
	idx_t TryDelete(IndexLock &lock, DataChunk &chunk, Vector &row_ids, optional_ptr<SelectionVector> deleted_rows,
	                optional_ptr<SelectionVector> remaining_rows) override;
	// Stops DuckDB from modifying `deleted_rows_in_use`, and from creating transaction-local indexes.
	bool SupportsDeltaIndexes() const override {
		return false;
	}

	// Empty once the stored index has been built. The entry's lock guards it.
	std::optional<IndexStorageInfo> stored_info;
	// Set once it is known that the table's statistics find a key as well as the stored index would.
	atomic<bool> has_ordered_key {false};

private:
	void DeferKeys(DataChunk &keys, Vector &row_ids);
	void InsertDeferredKeys();
	// Inserts without a uniqueness check, since deleted keys stay in the delta and can be inserted again.
	ErrorData InsertNow(IndexLock &lock, DataChunk &keys, Vector &row_ids);
	void Abandon(IndexLock &lock);

	// The key columns, and then the row ids. DuckDB can evict these, unlike an ART.
	unique_ptr<ColumnDataCollection> deferred_keys;
	bool is_abandoned = false;
};

// Replaces the ART of `entry` by a delta. That ART is the stored index, unless `stored_info` describes that.
void AttachDelta(IndexEntry &entry, std::optional<IndexStorageInfo> stored_info);

// Gives each ART of `table` a delta, and removes those that `bind_indexes` leaves unbound: queries then scan the table.
void AttachDeltas(DataTableInfo &table, const std::function<void()> &bind_indexes);

// A commit reads the indexed columns of every deleted row, serially, unless the table has no index. For its lifetime,
// this object empties the index lists of the tables that `transaction` has deleted from, if they have only deltas.
class HiddenIndexes {
public:
	// First appends the rows that `transaction` has inserted. If that throws, the caller must roll back.
	explicit HiddenIndexes(DuckTransaction &transaction);
	~HiddenIndexes();

private:
	struct HiddenList {
		shared_ptr<DataTableInfo> table;
		TableIndexList indexes;
	};

	std::list<HiddenList> lists;
};

} // namespace pailfs
