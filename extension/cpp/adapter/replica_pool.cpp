#include "adapter/replica_pool.hpp"

#include "adapter/proxy_catalog.hpp"
#include "adapter/replica_manager.hpp"
#include "adapter/unused_volumes.hpp"
#include "common/background_references.hpp"
#include "duckdb/logging/logger.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/parser/parsed_data/attach_info.hpp"
#include "duckdb/storage/block_manager.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/metadata/metadata_manager.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/write_ahead_log.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/string_bounds.hpp"
#include "replay/row_group_loading.hpp"
#include "replay/row_replay.hpp"
#include "reuse/equality_warm_up.hpp"
#include "reuse/vector_keys.hpp"
#include "tuning/checkpoint_merges.hpp"
#include "tuning/metadata_blocks.hpp"
#include "tuning/replica_schema.hpp"
#include "writer/idle_results.hpp"

#include <thread>

namespace pailfs {
namespace {

constexpr const char *REPLICA_TYPE = "pailfs_replica";
// A transaction releases its reference to a replica shortly after its pin.
constexpr int MAX_RELEASE_WAIT_MILLISECONDS = 100;
// Other transactions read a replica's name without a lock while it changes. A name of up to this size reuses the
// buffer.
constexpr idx_t RESERVED_NAME_BYTES = 1024;

atomic<idx_t> last_state_id {0};

ReplicaManager &GetReplicaManager(AttachedDatabase &replica) {
	return static_cast<ReplicaManager &>(replica.GetTransactionManager());
}

} // namespace

optional_ptr<CatalogEntry> ReplicaCatalog::CreateSchema(CatalogTransaction transaction, CreateSchemaInfo &info) {
	auto uses_delta_indexes = GetReplicaManager(GetAttached()).uses_delta_indexes;
	auto schema = uses_delta_indexes ? TryCreateReplicaSchema(*this, transaction, info) : nullptr;
	return schema ? schema : DuckCatalog::CreateSchema(transaction, info);
}

CatalogEntryLookup ReplicaCatalog::TryLookupEntryInternal(CatalogTransaction transaction,
                                                          const EntryLookupInfo &lookup) {
	auto result = ReplayCatalog::TryLookupEntryInternal(transaction, lookup);
	CheckViewCatalogName(transaction.context, result.entry);
	return result;
}

void ReplicaCatalog::CheckViewCatalogName(optional_ptr<ClientContext> context, optional_ptr<CatalogEntry> entry) {
	if (!context || !entry || entry->type != CatalogType::VIEW_ENTRY || ReplayManager::GetReplayedDatabase()) {
		return;
	}
	auto is_this_volume = [&](optional_ptr<AttachedDatabase> database) {
		return database && database->oid == GetOid();
	};
	auto &transaction = MetaTransaction::Get(*context);
	if (is_this_volume(transaction.GetReferencedDatabase(GetName()))) {
		return;
	}
	for (AttachedDatabase &database : transaction.OpenedTransactions()) {
		if (auto proxy = dynamic_cast<ProxyCatalog *>(&database.GetCatalog()); proxy && is_this_volume(database)) {
			proxy->pool->RenameReplica(GetAttached(), database);
		}
	}
	if (!is_this_volume(DatabaseManager::Get(*context).GetDatabase(*context, GetName()))) {
		throw TransactionException("pailfs: the database of the view %s was renamed to %s, which is not its name in "
		                           "this transaction; roll back, and repeat the transaction",
		                           entry->name, GetName());
	}
}

ReplicaPool::ReplicaPool(DatabaseInstance &instance, Identifier name, unordered_map<string, Value> options,
                         bool is_trial)
    : instance(instance), weak_instance(instance.shared_from_this()), options(std::move(options)), is_trial(is_trial),
      name(std::move(name)) {
}

void ReplicaPool::RegisterStorageExtension(DatabaseInstance &instance) {
	auto extension = make_shared_ptr<MergeLimitExtension>(CorrectStringBounds);
	extension->attach = [](optional_ptr<StorageExtensionInfo>, ClientContext &, AttachedDatabase &database,
	                       const string &, AttachInfo &, AttachOptions &options) -> unique_ptr<Catalog> {
		// Only a statement sets this.
		if (options.original_path) {
			throw PermissionException("pailfs: the type %s is internal; attach the path pailfs:URL", REPLICA_TYPE);
		}
		return make_uniq<ReplicaCatalog>(database);
	};
	extension->create_transaction_manager = [](optional_ptr<StorageExtensionInfo>, AttachedDatabase &database,
	                                           Catalog &) -> unique_ptr<TransactionManager> {
		return make_uniq<ReplicaManager>(database);
	};
	StorageExtension::Register(instance.config, REPLICA_TYPE, extension);
}

bool ReplicaPool::RetainInstance() const {
	retained_instance = weak_instance.lock();
	if (retained_instance) {
		BeginBackgroundWork(retained_instance);
	}
	is_instance_retained = retained_instance != nullptr;
	return is_instance_retained;
}

void ReplicaPool::ReleaseInstance() const {
	EndBackgroundWork();
	auto last_reference = std::move(retained_instance);
	is_instance_retained = false;
	if (is_close_deferred) {
		CloseAllReplicas();
	}
}

void ReplicaPool::ReleaseCompleteResults() const {
	IdleResults(instance, nullptr, [&](AttachedDatabase &database) {
		auto proxy = dynamic_cast<ProxyCatalog *>(&database.GetCatalog());
		return proxy && proxy->pool.get() == this;
	}).ReleaseCompleteResults();
}

void ReplicaPool::FailStalledResults(uint64_t id, uint64_t pin_count, rust::Str cause) const {
	IdleResults results(*GetReplica(id).database, nullptr);
	if (results.CountStalledResults({}) >= pin_count) {
		results.FailStalledResults({}, string(cause));
	}
}

void ReplicaPool::RevokeReplica(uint64_t id, rust::Str message) const {
	auto &database = *GetReplica(id).database;
	database.GetCatalog().Cast<ReplicaCatalog>().revocation->RevokeTransactions(database, string(message));
}

ReplicaPool::Replica &ReplicaPool::GetReplica(uint64_t id) const {
	lock_guard<mutex> guard(lock);
	return replicas.at(id);
}

shared_ptr<AttachedDatabase> ReplicaPool::FindAnyReplica() const {
	lock_guard<mutex> guard(lock);
	return replicas.empty() ? nullptr : replicas.rbegin()->second.database;
}

std::shared_ptr<const SavedNames> ReplicaPool::FindSavedNames() const {
	lock_guard<mutex> guard(lock);
	return saved_names;
}

shared_ptr<AttachedDatabase> ReplicaPool::GetPinnedReplica(uint64_t id, const AttachedDatabase &proxy) const {
	unique_lock<mutex> guard(lock);
	if (!replicas.count(id)) {
		return nullptr;
	}
	auto database = replicas.at(id).database;
	// System tables join on the oid. Only a replica's first pin changes it.
	if (database->oid != proxy.oid) {
		database->oid = proxy.oid;
	}
	auto is_renamed = database->GetName() != proxy.GetName();
	guard.unlock();
	if (is_renamed) {
		RenameReplica(*database, proxy);
	}
	return database;
}

void ReplicaPool::RenameReplica(AttachedDatabase &replica, const AttachedDatabase &proxy) const {
	lock_guard<mutex> guard(lock);
	name = proxy.GetName();
	if (replica.GetName() != name) {
		replica.SetName(name);
	}
}

template <class FUNCTION>
uint64_t ReplicaPool::RunReplay(Replica &replica, FUNCTION replay) const {
	auto &manager = GetReplicaManager(*replica.database);
	try {
		if (replica.database->IsReadOnly()) {
			manager.prefetch = std::make_unique<ReplayPrefetch>(*replica.database, manager.uses_delta_indexes);
		}
		manager.BeginReplay();
		replay();
		ReplayLaterParts(*replica.database, [&](const string &path) {
			manager.prefetch = std::make_unique<ReplayPrefetch>(*replica.database, manager.uses_delta_indexes, path);
			WriteAheadLog::Replay(QueryContext(), replica.database->GetStorageManager(), path);
		});
		manager.prefetch.reset();
		manager.FinishReplay();
		manager.change_recorder.SubmitReport(manager.replayed_changes.risk != ReplayRisk::NONE);
	} catch (std::exception &exception) {
		manager.prefetch.reset();
		ReplayManager::ClearReplay();
		throw std::runtime_error(ErrorData(exception).Message());
	}
	has_unreliable_wal = manager.replayed_changes.risk != ReplayRisk::NONE;
	has_unrecorded_index = manager.stored_keys.has_unrecorded_index;
	if (auto error = FindValueError(manager.replayed_changes, is_trial); error.HasError()) {
		throw std::runtime_error(error.RawMessage());
	}
	if (std::exchange(manager.has_new_catalog_entries, false)) {
		catalog_oids.AssignOids(*replica.database);
	}
	replica.database->GetCatalog().Cast<ReplicaCatalog>().state_id = ++last_state_id;
	if (!is_trial && IsReuseEnabled(instance, Lever::BUFFERS)) {
		// Only this thread changes `replicas`.
		vector<reference<AttachedDatabase>> others;
		for (auto &[id, other] : replicas) {
			if (&other != &replica) {
				others.emplace_back(*other.database);
			}
		}
		ReuseCache(instance, Lever::BUFFERS).RecordHits(SharedBuffers::ImportBuffers(others, *replica.database));
	}
	return replica.database->GetStorageManager().GetWALSize();
}

uint64_t ReplicaPool::OpenReplica(uint64_t id, rust::Box<Directory> files) const {
	AttachInfo info;
	Replica replica;
	replica.registration = std::make_unique<DirectoryRegistration>(instance, std::move(files));
	info.path = replica.registration->GetPath();
	{
		lock_guard<mutex> guard(lock);
		info.name = name;
	}
	AttachOptions attach_options(options, access_mode);
	attach_options.db_type = REPLICA_TYPE;
	auto connection = Connection::CreateInternal(instance);
	auto &context = *connection.context;
	context.transaction.BeginTransaction();
	try {
		replica.database = instance.CreateAttachedDatabase(context, info, attach_options);
	} catch (std::exception &exception) {
		throw std::runtime_error(ErrorData(exception).Message());
	}
	auto initial_name = replica.database->GetName();
	replica.database->SetName(Identifier(string(RESERVED_NAME_BYTES, ' ')));
	replica.database->SetName(initial_name);
	replica.database->GetCatalog().Cast<ReplicaCatalog>().zones.cache = is_trial ? nullptr : zone_cache;
	GetReplicaManager(*replica.database).uses_delta_indexes = !is_trial;
	replica.database->GetCatalog().Cast<ReplicaCatalog>().resident_set = resident_set;
	replica.database->GetCatalog().Cast<ReplicaCatalog>().entry_usage = entry_usage;
	auto replayed_bytes = RunReplay(replica, [&] {
		replica.database->Initialize(context);
		replica.database->FinalizeLoad(context);
		MakeRowGroupLoadsRestartable(*replica.database);
	});
	context.transaction.Rollback(nullptr);
	lock_guard<mutex> guard(lock);
	replicas[id] = std::move(replica);
	return replayed_bytes;
}

void ReplicaPool::TryCheckpoint(rust::Box<Directory> files) {
	access_mode = AccessMode::READ_WRITE;
	// Only the writer's own database prepares an upgrade. See PrepareStorageUpgrade.
	options.erase("storage_version");
	try {
		OpenReplica(0, std::move(files));
		CheckpointOptions checkpoint;
		checkpoint.action = CheckpointAction::ALWAYS_CHECKPOINT;
		checkpoint.wal_action = CheckpointWALAction::DELETE_WAL;
		GetReplica(0).database->GetStorageManager().CreateCheckpoint(QueryContext(), checkpoint);
	} catch (std::exception &exception) {
		LogWarning(ErrorData(exception).RawMessage());
	}
	if (auto database = FindAnyReplica()) {
		database->Close(DatabaseCloseAction::SKIP_CHECKPOINT);
	}
	CloseReplica(0);
}

uint64_t ReplicaPool::ReplayWal(uint64_t id) const {
	auto &replica = GetReplica(id);
	auto &storage = replica.database->GetStorageManager();
	return RunReplay(replica, [&] { WriteAheadLog::Replay(QueryContext(), storage, storage.GetWALPath()); });
}

// Only the background thread, which calls this, changes `replicas`.
optional_ptr<AttachedDatabase> ReplicaPool::FindPredecessor(const Replica &replica) const {
	auto get_position = [](AttachedDatabase &database) {
		auto &blocks = database.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>();
		return std::pair(blocks.GetCheckpointIteration(), database.GetStorageManager().GetWALSize());
	};
	optional_ptr<AttachedDatabase> newest;
	for (auto &[id, other] : replicas) {
		if (&other != &replica && (!newest || get_position(*other.database) > get_position(*newest))) {
			newest = other.database.get();
		}
	}
	return newest && get_position(*newest).first < get_position(*replica.database).first ? newest : nullptr;
}

void ReplicaPool::WarmUpReplica(uint64_t id, const WarmUp &warm_up) const {
	auto &replica = GetReplica(id);
	replica.database->GetCatalog().Cast<ReplicaCatalog>().zones.WarmUpTables(warm_up);
	if (auto source = FindPredecessor(replica)) {
		InheritVectorKeys(*source, *replica.database, warm_up);
		PrepareEqualityEntries(*source, *replica.database, warm_up);
	}
	UnloadMetadataBlocks(*replica.database);
}

bool ReplicaPool::SendResidentBlocks(uint64_t id) const {
	return resident_set->SendBlocks(*GetReplica(id).database);
}

void ReplicaPool::CloseReplica(uint64_t id) const {
	// Only this thread changes `replicas`.
	auto is_last = !is_trial && replicas.size() == 1 && replicas.count(id) > 0;
	auto names = is_last ? SaveNames(*replicas.at(id).database) : nullptr;
	unique_lock<mutex> guard(lock);
	if (is_last) {
		saved_names = std::move(names);
	}
	auto entry = replicas.extract(id);
	guard.unlock();
	// The destructor can take a second. Wait for the queries' references, so that it runs on this thread.
	for (int count = 0; entry && entry.mapped().database.use_count() > 1 && count < MAX_RELEASE_WAIT_MILLISECONDS;
	     count++) {
		std::this_thread::sleep_for(std::chrono::milliseconds(1));
	}
}

void ReplicaPool::CloseAllReplicas() const {
	// The background thread itself has dropped the last reference to a detached database, perhaps within a replay.
	is_close_deferred = is_instance_retained.load();
	if (is_close_deferred) {
		return;
	}
	unique_lock<mutex> guard(lock);
	auto closed_replicas = std::exchange(replicas, {});
	guard.unlock();
}

uint64_t ReplicaPool::GetMetadataBytes(uint64_t id) const {
	auto &block_manager = GetReplica(id).database->GetStorageManager().GetBlockManager();
	return block_manager.GetMetadataManager().BlockCount() * block_manager.GetBlockAllocSize();
}

uint64_t ReplicaPool::GetMemoryLimit() const {
	return BufferManager::GetBufferManager(instance).GetMaxMemory();
}

void ReplicaPool::LogWarning(rust::Str message) const {
	LogWarningUnlessAbandoned(instance, string(message));
}

} // namespace pailfs
