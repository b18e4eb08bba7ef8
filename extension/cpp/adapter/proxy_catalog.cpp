#include "adapter/proxy_catalog.hpp"

#include "adapter/connection_state.hpp"
#include "adapter/process_exit.hpp"
#include "adapter/unused_volumes.hpp"
#include "common/cancellation.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/storage/database_size.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "duckdb/transaction/transaction.hpp"
#include "pailfs-extension/src/reader/bridge.rs.h"
#include "replay/replay_manager.hpp"
#include "replay/view_bindings.hpp"

#include <optional>

namespace pailfs {
namespace {

struct ProxyTransaction : Transaction {
	using Transaction::Transaction;
	// Empty for a lookup by a replay, which resolves the name to the replica that it is changing.
	std::optional<rust::Box<Pin>> pin;
	optional_ptr<AttachedDatabase> replica;
};

ProxyTransaction &GetProxyTransaction(ClientContext &context, Catalog &catalog) {
	return static_cast<ProxyTransaction &>(Transaction::Get(context, catalog));
}

// A query such as `duckdb_tables()` accesses each database in turn, and would wait for one idle reader's poll after
// another. So a transaction's third reader makes all others poll at once.
void RequestPollsIfManyReaders(ClientContext &context) {
	auto find_proxy = [](AttachedDatabase &database) { return dynamic_cast<ProxyCatalog *>(&database.GetCatalog()); };
	auto &opened = MetaTransaction::Get(context).OpenedTransactions();
	if (std::count_if(opened.begin(), opened.end(), find_proxy) != 2) {
		return;
	}
	for (auto &database : DatabaseManager::Get(context).GetDatabases()) {
		if (auto proxy = find_proxy(*database)) {
			proxy->reader->request_poll();
		}
	}
}

// A MetaTransaction ends its transactions in reverse order, so the replica's ends before the pin is released.
class ProxyTransactionManager : public TransactionManager {
public:
	explicit ProxyTransactionManager(ProxyCatalog &catalog)
	    : TransactionManager(catalog.GetAttached()), catalog(catalog) {
	}

	Transaction &StartTransaction(ClientContext &context) override {
		auto transaction = make_uniq<ProxyTransaction>(*this, context);
		shared_ptr<AttachedDatabase> replica;
		auto replayed_database = ReplayManager::GetReplayedDatabase();
		if (replayed_database && replayed_database->GetName() == db.GetName()) {
			replica = replayed_database->shared_from_this();
		} else {
			RequestPollsIfManyReaders(context);
			while (!replica) {
				transaction->pin = PinReplica(context);
				replica = catalog.pool->GetPinnedReplica((*transaction->pin)->get_replica_id(), db);
			}
			ObserveRevocation(context, replica->GetCatalog().Cast<ReplicaCatalog>().revocation);
		}
		transaction->replica = replica.get();
		auto &meta_transaction = MetaTransaction::Get(context);
		auto proxy = db.shared_from_this();
		meta_transaction.UseDatabase(proxy);
		// Unmaps the proxy's name, so that it resolves to `replica`. The transaction still holds a reference to the
		// proxy. If it knows another database by that name, as after an ALTER DATABASE, UseDatabase throws.
		if (meta_transaction.GetReferencedDatabase(db.GetName()).get() == &db) {
			meta_transaction.DetachDatabase(db);
		}
		meta_transaction.UseDatabase(replica);
		return *transaction.release();
	}
	ErrorData CommitTransaction(ClientContext &, Transaction &transaction) override {
		RollbackTransaction(transaction);
		return {};
	}
	void RollbackTransaction(Transaction &transaction) override {
		delete &transaction;
	}
	void Checkpoint(ClientContext &, bool) override {
	}

private:
	rust::Box<Pin> PinReplica(ClientContext &context) {
		auto &state = ConnectionState::Get(context);
		// A statement that is only being prepared has not begun a query.
		EnableCancellation(context);
		state.CheckHoldIsNotReplaced(db);
		unique_lock<mutex> guard(state.lock);
		auto entry = state.holds.find(db.oid);
		auto hold = entry == state.holds.end() ? nullptr : entry->second.hold;
		guard.unlock();
		return CallRust([&] { return hold ? (*hold)->pin_replica() : catalog.reader->pin_newest(0, -1); });
	}

	ProxyCatalog &catalog;
};

} // namespace

ProxyCatalog::ProxyCatalog(AttachedDatabase &database, string path, string url, rust::Box<Reader> reader,
                           std::shared_ptr<ReplicaPool> pool)
    : Catalog(database), reader(std::move(reader)), pool(std::move(pool)), path(std::move(path)), url(std::move(url)) {
}

ProxyCatalog::~ProxyCatalog() {
	reader->stop();
	pool->CloseAllReplicas();
}

unique_ptr<TransactionManager> ProxyCatalog::CreateTransactionManager() {
	return make_uniq<ProxyTransactionManager>(*this);
}

void ProxyCatalog::Initialize(bool) {
	StopThreadsAtExit();
	CallRust([&] { reader->start(pool); });
	if (auto replica = pool->FindAnyReplica()) {
		auto &catalog = replica->GetCatalog();
		cipher = catalog.IsEncrypted() ? catalog.GetEncryptionCipher() : "";
		GetAttached().tags = replica->tags;
	}
	// The first open has constructed further statics.
	StopThreadsAtExit();
}

uint64_t ProxyCatalog::GetVersion(ClientContext &context) {
	auto &transaction = GetProxyTransaction(context, *this);
	if (!transaction.pin) {
		return 0;
	}
	// IdleResults finds the users of a replica by their transactions on it.
	Transaction::Get(context, *transaction.replica);
	return (*transaction.pin)->get_version();
}

Catalog &ProxyCatalog::GetReplicaCatalog(ClientContext &context) {
	return GetProxyTransaction(context, *this).replica->GetCatalog();
}

optional_ptr<ProxyCatalog> ProxyCatalog::FindReader(ClientContext &context, const Identifier &alias) {
	auto &manager = DatabaseManager::Get(context);
	auto database = manager.GetDatabase(alias);
	auto reader = database ? dynamic_cast<ProxyCatalog *>(&database->GetCatalog()) : nullptr;
	// A transaction keeps an attachment that another connection has replaced. From here on it keeps this one.
	auto visible_database = reader ? manager.GetDatabase(context, alias) : nullptr;
	return visible_database && visible_database->oid == database->oid ? reader : nullptr;
}

string ProxyCatalog::GetCatalogType() {
	return TYPE;
}

string ProxyCatalog::GetDBPath() {
	return "pailfs:" + url;
}

bool ProxyCatalog::InMemory() {
	return false;
}

bool ProxyCatalog::IsEncrypted() const {
	return !cipher.empty();
}

string ProxyCatalog::GetEncryptionCipher() const {
	return cipher;
}

bool ProxyCatalog::SupportsNestedSchemas() const {
	return true;
}

// An attachment advances by itself, so ATTACH OR REPLACE of the same path replaces it only if it has failed.
bool ProxyCatalog::HasConflictingAttachOptions(const string &new_path, const AttachOptions &options) {
	return has_reader_failed(*reader) || new_path != path || options.db_type != TYPE || !options.options.empty();
}

optional_idx ProxyCatalog::GetCatalogVersion(ClientContext &context) {
	return GetReplicaCatalog(context).GetCatalogVersion(context);
}

optional_ptr<SchemaCatalogEntry> ProxyCatalog::LookupSchema(CatalogTransaction transaction,
                                                            const EntryLookupInfo &lookup,
                                                            OnEntryNotFound if_not_found) {
	auto &replica = GetReplicaCatalog(transaction.GetContext());
	return replica.LookupSchema(replica.GetCatalogTransaction(transaction.GetContext()), lookup, if_not_found);
}

// The base class would search the replica's schema with the proxy's transaction.
CatalogEntryLookup ProxyCatalog::TryLookupEntryInternal(CatalogTransaction transaction, const EntryLookupInfo &lookup) {
	if (lookup.GetAtClause()) {
		return {nullptr, nullptr, ErrorData(BinderException("Catalog type does not support time travel"))};
	}
	auto &name_path = lookup.GetQualifiedName().Path();
	auto schema_lookup =
	    EntryLookupInfo::SchemaLookup(lookup, vector<Identifier>(name_path.begin(), name_path.end() - 1));
	auto schema = LookupSchema(transaction, schema_lookup, OnEntryNotFound::RETURN_NULL);
	if (!schema) {
		return {nullptr, nullptr, ErrorData()};
	}
	auto replica_transaction = schema->ParentCatalog().GetCatalogTransaction(transaction.GetContext());
	auto entry = schema->LookupEntry(replica_transaction, lookup);
	ReplayCatalog::RecordCatalogUse(entry);
	schema->ParentCatalog().Cast<ReplicaCatalog>().CheckViewCatalogName(transaction.context, entry);
	return {schema, CopyViewOutsideQuery(transaction.context, entry), ErrorData()};
}

void ProxyCatalog::ScanSchemas(ClientContext &context, std::function<void(SchemaCatalogEntry &)> callback) {
	if (Transaction::TryGet(context, db) || !IsScanForHint()) {
		GetReplicaCatalog(context).ScanSchemas(context, std::move(callback));
	}
}

CatalogLookupBehavior ProxyCatalog::CatalogTypeLookupRule(CatalogType type) const {
	return ChooseLookupRule(db, type);
}

bool ProxyCatalog::CheckAmbiguousCatalogOrSchema(ClientContext &context, const Identifier &schema) {
	return MayHaveSchema(context, db, schema) && Catalog::CheckAmbiguousCatalogOrSchema(context, schema);
}

DatabaseSize ProxyCatalog::GetDatabaseSize(ClientContext &context) {
	return GetReplicaCatalog(context).GetDatabaseSize(context);
}

vector<MetadataBlockInfo> ProxyCatalog::GetMetadataInfo(ClientContext &context) {
	return GetReplicaCatalog(context).GetMetadataInfo(context);
}

void ProxyCatalog::ThrowReadOnly() {
	throw InvalidInputException(
	    "Cannot change database %s, which is attached in read-only mode; attach it with ?writer=true, or use "
	    "pailfs.open_writer in Python",
	    GetName());
}

optional_ptr<CatalogEntry> ProxyCatalog::CreateSchema(CatalogTransaction, CreateSchemaInfo &) {
	ThrowReadOnly();
}

void ProxyCatalog::DropSchema(ClientContext &, DropInfo &) {
	ThrowReadOnly();
}

PhysicalOperator &ProxyCatalog::PlanCreateTableAs(ClientContext &, PhysicalPlanGenerator &, LogicalCreateTable &,
                                                  PhysicalOperator &) {
	ThrowReadOnly();
}

PhysicalOperator &ProxyCatalog::PlanInsert(ClientContext &, PhysicalPlanGenerator &, LogicalInsert &,
                                           optional_ptr<PhysicalOperator>) {
	ThrowReadOnly();
}

PhysicalOperator &ProxyCatalog::PlanDelete(ClientContext &, PhysicalPlanGenerator &, LogicalDelete &,
                                           PhysicalOperator &) {
	ThrowReadOnly();
}

PhysicalOperator &ProxyCatalog::PlanUpdate(ClientContext &, PhysicalPlanGenerator &, LogicalUpdate &,
                                           PhysicalOperator &) {
	ThrowReadOnly();
}

} // namespace pailfs
