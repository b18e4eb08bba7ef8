// A writer's catalog: an ordinary DuckDB database on the extension's file system.
#pragma once

#include "adapter/parallel_close.hpp"
#include "common/volume_files.hpp"
#include "replay/replay_catalog.hpp"
#include "tuning/checkpoint_merges.hpp"

namespace pailfs {

class WriterCatalog : public ReplayCatalog, public ClosingCatalog {
public:
	WriterCatalog(AttachedDatabase &database, string path, string url, rust::Box<Writer> writer,
	              const AttachOptions &options);

	unique_ptr<TransactionManager> CreateTransactionManager();
	// DuckDB's recovery runs between these two calls.
	void Initialize(bool load_builtin) override;
	void FinalizeLoad(optional_ptr<ClientContext> context) override;
	unique_ptr<LogicalOperator> BindCreateIndex(Binder &binder, CreateStatement &statement, TableCatalogEntry &table,
	                                            unique_ptr<LogicalOperator> scan) override;
	PhysicalOperator &PlanInsert(ClientContext &context, PhysicalPlanGenerator &planner, LogicalInsert &insert,
	                             optional_ptr<PhysicalOperator> input) override;
	PhysicalOperator &PlanDelete(ClientContext &context, PhysicalPlanGenerator &planner, LogicalDelete &deletion,
	                             PhysicalOperator &input) override;
	PhysicalOperator &PlanUpdate(ClientContext &context, PhysicalPlanGenerator &planner, LogicalUpdate &update,
	                             PhysicalOperator &input) override;
	PhysicalOperator &PlanMergeInto(ClientContext &context, PhysicalPlanGenerator &planner, LogicalMergeInto &merge,
	                                PhysicalOperator &input) override;
	// Every statement that finds or lists this catalog's entries, or reads its storage, calls one of these, also if it
	// was prepared earlier or is inside a transaction. Each waits until the writer's epoch is confirmed.
	CatalogEntryLookup TryLookupEntryInternal(CatalogTransaction transaction, const EntryLookupInfo &lookup) override;
	DatabaseSize GetDatabaseSize(ClientContext &context) override;
	vector<MetadataBlockInfo> GetMetadataInfo(ClientContext &context) override;
	optional_idx GetCatalogVersion(ClientContext &context) override;
	void ScanSchemas(ClientContext &context, std::function<void(SchemaCatalogEntry &)> callback) override;
	// See unused_volumes.hpp.
	CatalogLookupBehavior CatalogTypeLookupRule(CatalogType type) const override;
	bool CheckAmbiguousCatalogOrSchema(ClientContext &context, const Identifier &schema) override;
	void OnDetach(ClientContext &context) override;
	string GetDBPath() override;
	bool HasConflictingAttachOptions(const string &new_path, const AttachOptions &options) override;
	~WriterCatalog() override;
	void BeginClose(const std::function<void()> &run_checkpoint) override;
	bool ShouldSkipLastCheckpoint() const override;

	rust::Box<Writer> writer;
	DirectoryRegistration registration;
	// The connection that has run the ATTACH.
	connection_t attaching_connection_id = 0;

private:
	void ConfirmEpoch();

	string path;
	string url;
	const std::shared_ptr<WriterList> instance_writers;
	// Whether a transaction had a reference at the DETACH. The close is then a part of that transaction's end, whose
	// COMMIT would wait for the last checkpoint, and raise its error.
	atomic<bool> is_close_deferred {false};
};

} // namespace pailfs
