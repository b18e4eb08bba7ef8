// The cache that all levers and attachments of an instance share. `pailfs_duckdb::reuse` admits and evicts.
//
// Its memory is reserved by entries of DuckDB's object cache, which DuckDB evicts before it fails an allocation.
#pragma once

#include "common.hpp"
#include "pailfs-extension/src/reuse/bridge.rs.h"
#include "reuse/levers.hpp"

namespace pailfs {

// A handle to one lever's entries, for the duration of a query. Safe to use from several threads.
class ReuseCache {
public:
	ReuseCache(DatabaseInstance &instance, Lever lever);

	// Returns null if `key` is absent. VALUE is the class that was inserted with it.
	template <class VALUE>
	std::shared_ptr<const VALUE> FindValue(ReuseKey key) const {
		return std::static_pointer_cast<const VALUE>((*entries)->find_value(lever_index, key));
	}
	// Replaces the value of `key`. `bytes` is all the memory that `value` owns. A value above an eighth of
	// GetReuseLimit is not kept. A transient one is removed after five to ten minutes without a use.
	void InsertValue(ReuseKey key, std::shared_ptr<ReusedValue> value, idx_t bytes, bool is_transient = false) const;
	void RemoveValue(ReuseKey key) const;

	// Counts a request for `key`, and returns the approximate number of its recent requests, from 1 to 255.
	idx_t CountRequest(ReuseKey key) const;

	// These add to the lever's counters in the status. FindValue counts nothing.
	void RecordHits(idx_t count = 1) const;
	void RecordMisses(idx_t count = 1) const;

private:
	DatabaseInstance &instance;
	idx_t lever_index;
	std::shared_ptr<rust::Box<ReuseEntries>> entries;
};

// Returns the `reuse` object of the status, as JSON.
string RenderReuseStatus(DatabaseInstance &instance);

} // namespace pailfs
