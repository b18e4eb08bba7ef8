// Refuses changes of a table whose stored index has other keys than this process computes.
//
// Stock DuckDB can have built an index on an expression under other settings, or with another release's functions. Such
// an index admits duplicates, and a DELETE fails in the middle of its commit. Each lookup can wait for the store, so
// only a few rows are compared, and an index that differs for a small part of its rows can pass.
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"

namespace pailfs {

class StoredKeys {
public:
	// Lists the indexes on expressions of `database`, which has been loaded and is not in use yet.
	void ListIndexes(AttachedDatabase &database);
	// Throws if a listed index of `table`, its newest version, lacks the key of a sampled row. Requires the commit
	// permit.
	void CheckTable(DuckTableEntry &table);

private:
	unordered_set<idx_t> unchecked_oids;
};

} // namespace pailfs
