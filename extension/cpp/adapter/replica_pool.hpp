// The replicas of one attachment: read-only AttachedDatabases that the DatabaseManager does not list.
#pragma once

#include "adapter/catalog_oids.hpp"
#include "common/revocation.hpp"
#include "common/volume_files.hpp"
#include "replay/replay_catalog.hpp"
#include "tuning/tuned_catalog.hpp"

#include <map>

namespace pailfs {

struct SavedNames;

class ReplicaCatalog : public ReplayCatalog, public RevocableCatalog, public TunedCatalog {
public:
	using ReplayCatalog::ReplayCatalog;
	~ReplicaCatalog() override {
		zones.DestroyRowGroups();
	}
	// A prepared statement is bound again unless this is unchanged, so no plan outlives its replica or its version.
	optional_idx GetCatalogVersion(ClientContext &) override {
		revocation->ThrowIfRevoked();
		return state_id.load();
	}
	optional_ptr<CatalogEntry> CreateSchema(CatalogTransaction transaction, CreateSchemaInfo &info) override;
	CatalogEntryLookup TryLookupEntryInternal(CatalogTransaction transaction, const EntryLookupInfo &lookup) override;
	// DuckDB resolves a view's tables by the name of the view's catalog. If `entry` is a view, this updates a name that
	// an ALTER DATABASE has outdated, and throws if the transaction knows another database by the new one.
	void CheckViewCatalogName(optional_ptr<ClientContext> context, optional_ptr<CatalogEntry> entry);

	// Unique in the process, and replaced by each replay.
	atomic<idx_t> state_id {0};
};

class ReplicaPool : public ReplicaHost {
public:
	// `options` are those of the ATTACH that DuckDB itself interprets, such as the encryption key. A writer's trial
	// pool accepts a WAL whose replay can give other values, if the user has asked for that.
	ReplicaPool(DatabaseInstance &instance, Identifier name, unordered_map<string, Value> options, bool is_trial);

	bool RetainInstance() const override;
	void ReleaseInstance() const override;
	void ReleaseCompleteResults() const override;
	void FailStalledResults(uint64_t id, uint64_t pin_count, rust::Str cause) const override;
	void RevokeReplica(uint64_t id, rust::Str message) const override;
	uint64_t OpenReplica(uint64_t id, rust::Box<Directory> files) const override;
	uint64_t ReplayWal(uint64_t id) const override;
	void WarmUpReplica(uint64_t id, const WarmUp &warm_up) const override;
	bool SendResidentBlocks(uint64_t id) const override;
	void CloseReplica(uint64_t id) const override;
	uint64_t GetMetadataBytes(uint64_t id) const override;
	uint64_t GetMemoryLimit() const override;
	void LogWarning(rust::Str message) const override;

	// Returns the replica that was opened last, or null. It can be in a replay.
	shared_ptr<AttachedDatabase> FindAnyReplica() const;
	// Returns the names of the last replica that was closed while it was the only one, or null.
	std::shared_ptr<const SavedNames> FindSavedNames() const;
	// Returns the pinned replica `id`, with the name and oid of `proxy`, or null if it was revoked and closed.
	shared_ptr<AttachedDatabase> GetPinnedReplica(uint64_t id, const AttachedDatabase &proxy) const;
	// Gives the pinned `replica`, and each later one, the name of `proxy`.
	void RenameReplica(AttachedDatabase &replica, const AttachedDatabase &proxy) const;
	// Replays and checkpoints a writer's `files` in a database of this trial pool, and only logs a failure. A failed
	// checkpoint invalidates its database, so the writer's own could not be opened to repair the cause.
	void TryCheckpoint(rust::Box<Directory> files);
	// To be called once the background thread has stopped.
	void CloseAllReplicas() const;

	static void RegisterStorageExtension(DatabaseInstance &instance);

	// Whether the last replay included a schema change whose values another replay might not repeat.
	mutable bool has_unreliable_wal = false;
	// See StoredKeys::has_unrecorded_index.
	mutable bool has_unrecorded_index = false;

protected:
	struct Replica {
		std::unique_ptr<DirectoryRegistration> registration;
		shared_ptr<AttachedDatabase> database;
	};

	Replica &GetReplica(uint64_t id) const;

private:
	template <class FUNCTION>
	uint64_t RunReplay(Replica &replica, FUNCTION replay) const;
	// Returns the newest other replica, if `replica` is the first one with a later checkpoint.
	optional_ptr<AttachedDatabase> FindPredecessor(const Replica &replica) const;

	DatabaseInstance &instance;
	weak_ptr<DatabaseInstance> weak_instance;
	mutable shared_ptr<DatabaseInstance> retained_instance;
	// Whether `retained_instance` is set. Rust's `host_lock` orders the accesses to both flags.
	mutable atomic<bool> is_instance_retained {false};
	mutable atomic<bool> is_close_deferred {false};
	unordered_map<string, Value> options;
	bool is_trial;
	AccessMode access_mode = AccessMode::READ_ONLY;
	std::shared_ptr<rust::Box<ZoneCache>> zone_cache = std::make_shared<rust::Box<ZoneCache>>(create_zone_cache());
	std::shared_ptr<ResidentSet> resident_set = std::make_shared<ResidentSet>();
	std::shared_ptr<rust::Box<EntryUsage>> entry_usage = std::make_shared<rust::Box<EntryUsage>>(create_entry_usage());
	mutable CatalogOids catalog_oids;
	// Guards the members below. Only the background thread adds or removes a replica.
	mutable mutex lock;
	mutable Identifier name;
	mutable std::map<uint64_t, Replica> replicas;
	mutable std::shared_ptr<const SavedNames> saved_names;
};

} // namespace pailfs
