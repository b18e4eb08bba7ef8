// GCC warns falsely about DuckDB's lru_cache.hpp.
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#include "reuse/reuse_cache.hpp"

#include "duckdb/storage/object_cache.hpp"

namespace pailfs {
namespace {

using SharedEntries = std::shared_ptr<rust::Box<ReuseEntries>>;

// Gives the entries the lifetime of the instance's object cache, which ends before its buffer manager's.
struct EntriesOwner : ObjectCacheEntry {
	EntriesOwner() {
		rust::Vec<rust::String> names;
		std::copy(std::begin(LEVER_NAMES), std::end(LEVER_NAMES), std::back_inserter(names));
		entries = std::make_shared<rust::Box<ReuseEntries>>(create_reuse_entries(std::move(names)));
	}
	static string ObjectType() {
		return "pailfs_reuse";
	}
	string GetObjectType() override {
		return ObjectType();
	}
	optional_idx GetEstimatedCacheMemory() const override {
		return {};
	}

	SharedEntries entries;
};

struct Reservation : ObjectCacheEntry {
	Reservation(SharedEntries entries_p, idx_t bytes) : entries(std::move(entries_p)), bytes(bytes) {
		(*entries)->add_reservation(bytes);
	}
	~Reservation() override {
		(*entries)->release_reservation(bytes);
	}
	string GetObjectType() override {
		return "pailfs_reservation";
	}
	optional_idx GetEstimatedCacheMemory() const override {
		return bytes;
	}

	const SharedEntries entries;
	const idx_t bytes;
};

struct InstanceMemory : MemoryHost {
	InstanceMemory(DatabaseInstance &instance, const SharedEntries &entries)
	    : instance(instance), entries(entries), limit(GetReuseLimit(instance)) {
	}
	uint64_t GetLimit() const override {
		return limit;
	}
	void ReserveMemory(uint64_t bytes) const override {
		auto reservation = make_shared_ptr<Reservation>(entries, bytes);
		auto name = reservation->GetObjectType() + to_string(CastPointerToValue(reservation.get()));
		instance.GetObjectCache().Put(std::move(name), std::move(reservation));
	}

	DatabaseInstance &instance;
	const SharedEntries &entries;
	const idx_t limit;
};

SharedEntries GetEntries(DatabaseInstance &instance) {
	return instance.GetObjectCache().GetOrCreate<EntriesOwner>(EntriesOwner::ObjectType())->entries;
}

} // namespace

ReuseCache::ReuseCache(DatabaseInstance &instance, Lever lever)
    : instance(instance), lever_index(static_cast<idx_t>(lever)), entries(GetEntries(instance)) {
}

void ReuseCache::InsertValue(ReuseKey key, std::shared_ptr<ReusedValue> value, idx_t bytes, bool is_transient) const {
	(*entries)->insert_value(lever_index, key, std::move(value), bytes, is_transient,
	                         InstanceMemory(instance, entries));
}

void ReuseCache::RemoveValue(ReuseKey key) const {
	(*entries)->remove_value(lever_index, key);
}

idx_t ReuseCache::CountRequest(ReuseKey key) const {
	return (*entries)->count_request(key);
}

void ReuseCache::RecordHits(idx_t count) const {
	(*entries)->record_lookups(lever_index, count, 0);
}

void ReuseCache::RecordMisses(idx_t count) const {
	(*entries)->record_lookups(lever_index, 0, count);
}

string RenderReuseStatus(DatabaseInstance &instance) {
	return string((*GetEntries(instance))->render_status());
}

} // namespace pailfs
