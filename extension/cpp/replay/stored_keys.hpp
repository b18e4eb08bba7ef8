// Keeps a stored index out of use until a writer has compared it with its table, if another program can have given it
// other keys. Such an index misses rows, admits duplicates, and fails the replay of a DELETE.
//
// - An expression can have had other settings, macros or functions.
// - DuckDB before 2.0.1 encodes some types differently, and loses entries of a CREATE INDEX after a WAL replay. The
//   file does not show that, so only its size limits that check.
//
// A replica disables the index, so its queries scan the table. A writer reads the index and its columns when it opens,
// builds it again if they differ, and records the result in its checkpoints (see verified_index.hpp).
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/table/data_table_info.hpp"

namespace pailfs {

class StoredKeys {
public:
	// To be called for each table of the checkpoint, before InspectIndexes.
	void RecordLoadedTable(DataTable &table);
	// Runs `bind_indexes`. Then verifies or disables the indexes of `table` that a load or a replay has added. No
	// verification accepts one of `ambiguous_oids`, since its stored keys can fit several meanings.
	void InspectIndexes(DataTableInfo &table, const std::function<void()> &bind_indexes,
	                    const unordered_set<idx_t> &ambiguous_oids);
	// Builds the disabled indexes of `database`, which is writable, has been replayed, and is not in use yet.
	// That fails for those in `ambiguous_oids`, which could get other keys than their creator's.
	void RebuildIndexes(AttachedDatabase &database, const unordered_set<idx_t> &ambiguous_oids);
	// Throws if that has failed for an index of `table`.
	void CheckTable(DuckTableEntry &table) const;

	// Whether an index needed a verification, and the checkpoint had no record of one.
	bool has_unrecorded_index = false;

private:
	unordered_set<idx_t> inspected_oids;
	// By index oid, for the checkpoint's tables that should_verify_plain_indexes accepts.
	unordered_map<idx_t, idx_t> small_table_row_counts;
	// By index oid.
	unordered_map<idx_t, string> build_errors;
};

} // namespace pailfs
