// Makes a unique key follow its COLLATE. DuckDB's index compares bytes, so it admits 'a' and 'A' under NOCASE, which
// every query then treats as one key.
//
// The stored index keeps DuckDB's format. The writer has two hashes of each key in memory, and scans the table only to
// collect them, or if a new key may equal one with other bytes. If they exceed an eighth of `memory_limit`, each commit
// scans. Duplicates that another program has stored can remain.
//
// Reproduction: journal/duckdb-faults/unique_key_ignores_collation.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/operator/schema/physical_create_index.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {

using Expressions = vector<unique_ptr<Expression>>;

// Encodes the values of `key` for each of `rows`. A key with a NULL, which conflicts with none, is an empty string.
vector<string> ComputeKeys(ClientContext &context, const Expressions &key, DataChunk &rows);

// Throws if the index of `build` is unique, and its collation makes two keys equal. Requires the commit permit.
void CheckNewCollatedIndex(DuckTransaction &transaction, PhysicalCreateIndex &build);

// The hashes of a key with and without its collation, sorted and distinct.
using KeyHashes = vector<std::pair<hash_t, hash_t>>;

class CollatedKeys {
public:
	// Throws if one of `rows` adds such a duplicate. Requires the commit permit, and must precede every commit of rows.
	void CheckAppendedRows(DuckTransaction &transaction, LocalTableStorage &rows);

private:
	struct IndexHashes {
		weak_ptr<IndexEntry> entry;
		// Includes every committed key, and can include deleted and refused ones.
		KeyHashes hashes;
	};

	// By index oid.
	unordered_map<idx_t, IndexHashes> indexes;
};

} // namespace pailfs
