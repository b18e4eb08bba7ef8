// Tells the daemon the blocks of the indexes and columns that a reader's lookups use, which it preloads and keeps. See
// journal/lookup-prefetch.md.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/storage_index.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"

namespace pailfs {

// All replicas of an attachment share one ResidentSet.
class ResidentSet {
public:
	void RecordLookup(TableCatalogEntry &table, const Identifier &index_name,
	                  const vector<StorageIndex> &columns) const;
	// Sends the tables that are due, as far as one round of the background thread allows. Returns false if the
	// round has ended first.
	bool SendBlocks(AttachedDatabase &replica);

private:
	bool ListTable(DuckTableEntry &table, const UsedTable &used_table);
	bool ListColumn(RowGroupCollection &collection, idx_t position);

	const rust::Box<LookupUsage> usage = create_lookup_usage();
	rust::Box<ResidentBlocks> blocks = create_resident_blocks();
};

} // namespace pailfs
