// A reader's catalog. A transaction's first access pins a replica, and maps the catalog's name to it.
#pragma once

#include "adapter/replica_pool.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace pailfs {

class ProxyCatalog : public Catalog {
public:
	static constexpr const char *TYPE = "pailfs";

	ProxyCatalog(AttachedDatabase &database, string path, string url, rust::Box<Reader> reader,
	             std::shared_ptr<ReplicaPool> pool);
	~ProxyCatalog() override;

	unique_ptr<TransactionManager> CreateTransactionManager();
	// Returns the version of the context's transaction, and pins one if it has none.
	uint64_t GetVersion(ClientContext &context);
	Catalog &GetReplicaCatalog(ClientContext &context);
	// Returns the reader that the context's transaction knows as `alias`, or null.
	static optional_ptr<ProxyCatalog> FindReader(ClientContext &context, const Identifier &alias);

	void Initialize(bool load_builtin) override;

	string GetCatalogType() override;
	string GetDBPath() override;
	bool InMemory() override;
	bool IsEncrypted() const override;
	string GetEncryptionCipher() const override;
	bool SupportsNestedSchemas() const override;
	bool HasConflictingAttachOptions(const string &new_path, const AttachOptions &options) override;

	optional_idx GetCatalogVersion(ClientContext &context) override;
	optional_ptr<SchemaCatalogEntry> LookupSchema(CatalogTransaction transaction, const EntryLookupInfo &lookup,
	                                              OnEntryNotFound if_not_found) override;
	CatalogEntryLookup TryLookupEntryInternal(CatalogTransaction transaction, const EntryLookupInfo &lookup) override;
	void ScanSchemas(ClientContext &context, std::function<void(SchemaCatalogEntry &)> callback) override;
	// See unused_volumes.hpp.
	CatalogLookupBehavior CatalogTypeLookupRule(CatalogType type) const override;
	bool CheckAmbiguousCatalogOrSchema(ClientContext &context, const Identifier &schema) override;
	DatabaseSize GetDatabaseSize(ClientContext &context) override;
	vector<MetadataBlockInfo> GetMetadataInfo(ClientContext &context) override;

	[[noreturn]] void ThrowReadOnly();
	// The statement hooks refuse a change before DuckDB calls any of these.
	optional_ptr<CatalogEntry> CreateSchema(CatalogTransaction, CreateSchemaInfo &) override;
	void DropSchema(ClientContext &, DropInfo &) override;
	PhysicalOperator &PlanCreateTableAs(ClientContext &, PhysicalPlanGenerator &, LogicalCreateTable &,
	                                    PhysicalOperator &) override;
	PhysicalOperator &PlanInsert(ClientContext &, PhysicalPlanGenerator &, LogicalInsert &,
	                             optional_ptr<PhysicalOperator>) override;
	PhysicalOperator &PlanDelete(ClientContext &, PhysicalPlanGenerator &, LogicalDelete &,
	                             PhysicalOperator &) override;
	PhysicalOperator &PlanUpdate(ClientContext &, PhysicalPlanGenerator &, LogicalUpdate &,
	                             PhysicalOperator &) override;

	rust::Box<Reader> reader;
	std::shared_ptr<ReplicaPool> pool;

private:
	// The path of the ATTACH. Its parameters can be secret, so only `url` is shown.
	string path;
	string url;
	// Empty unless the database is encrypted.
	string cipher;
};

} // namespace pailfs
