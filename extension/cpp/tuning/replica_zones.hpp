// The zone maps of one replica's tables. See journal/zone-maps.md.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Only a replay changes it, when no query uses the replica.
class ReplicaZones {
public:
	// Does nothing unless `database` is a reader's replica. To be called before its first replayed commit.
	static void LoadTables(AttachedDatabase &database);
	// Returns null unless `table` is in a replica and has zones. It has none after a replayed change of its columns.
	static optional_ptr<const TableZones> FindZones(TableCatalogEntry &table);
	// Records the updates and deletes of a replayed `transaction` in its tables' zones. To be called before its commit.
	static void RecordChanges(DuckTransaction &transaction);

	// Loads what recent queries have needed in any replica. After an error, the queries load it, and report it.
	void WarmUpTables(const WarmUp &warm_up) const;

	// Destroys the tables' row groups in paced steps. Only for the destructor of the replica's catalog.
	void DestroyRowGroups();

	// Shared by the replicas of a reader. Null in a writer's trial.
	std::shared_ptr<rust::Box<ZoneCache>> cache;

private:
	struct Table {
		// Expires when the address of the collection can be reused.
		weak_ptr<RowGroupCollection> collection;
		rust::Box<TableZones> zones;
	};
	unordered_map<const RowGroupCollection *, Table> tables;
};

} // namespace pailfs
