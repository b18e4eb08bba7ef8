// A base class of a replica's catalog, with the state that this directory keeps for that replica.
#pragma once

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "pailfs-extension/src/equality/bridge.rs.h"
#include "tuning/column_identities.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/resident_blocks.hpp"
#include "tuning/shared_buffers.hpp"

namespace pailfs {

struct TunedCatalog {
	// Returns null unless `database` is a replica.
	static optional_ptr<TunedCatalog> FindCatalog(AttachedDatabase &database) {
		return HasPailfsStorage(database) ? dynamic_cast<TunedCatalog *>(&database.GetCatalog()) : nullptr;
	}

	ReplicaZones zones;
	ColumnIdentities identities;
	SharedBuffers shared_buffers;
	std::shared_ptr<ResidentSet> resident_set;
	std::shared_ptr<rust::Box<EntryUsage>> entry_usage;
};

} // namespace pailfs
