#include "adapter/writer_catalog.hpp"

#include "adapter/connection_state.hpp"
#include "adapter/extension_state.hpp"
#include "adapter/process_exit.hpp"
#include "adapter/unused_volumes.hpp"
#include "adapter/verifier_pool.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_insert.hpp"
#include "duckdb/planner/operator/logical_merge_into.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "patches/ignored_conflicts.hpp"
#include "patches/index_listing.hpp"
#include "patches/row_writes.hpp"
#include "private_members.hpp"
#include "replay/replay_isolation.hpp"
#include "replay/row_group_loading.hpp"
#include "writer/blocking_deletes.hpp"
#include "writer/guarded_writer.hpp"
#include "writer/idle_results.hpp"
#include "writer/outdated_rows.hpp"

namespace pailfs {
namespace {

// Refuses a connection that holds a version of the reader that this writer has replaced, unless it has done that
// itself.
class HoldCheckingManager : public GuardedWriterManager {
public:
	using GuardedWriterManager::GuardedWriterManager;

	Transaction &StartTransaction(ClientContext &context) override {
		if (!IsReplaying() && !CheckpointScope::IsActive() &&
		    db.GetCatalog().Cast<WriterCatalog>().attaching_connection_id != context.GetConnectionId()) {
			ConnectionState::Get(context).CheckHoldIsNotReplaced(db);
		}
		return GuardedWriterManager::StartTransaction(context);
	}
};

} // namespace

WriterCatalog::WriterCatalog(AttachedDatabase &database, string path, string url, rust::Box<Writer> writer_p,
                             const AttachOptions &options)
    : ReplayCatalog(database), writer(std::move(writer_p)),
      registration(database.GetDatabase(), writer->get_directory(CreateCheckpointVerifier(database, options))),
      path(std::move(path)), url(std::move(url)),
      instance_writers(ExtensionState::Get(database.GetDatabase()).writers) {
}

WriterCatalog::~WriterCatalog() {
	// For a close without a checkpoint.
	instance_writers->CloseWriters(*this, [] {});
	instance_writers->RemoveWriter(*this);
	// A recovery that has failed never reaches FinalizeLoad.
	if (ReplayManager::GetReplayedDatabase().get() == &GetAttached()) {
		ReplayManager::ClearReplay();
	}
}

unique_ptr<TransactionManager> WriterCatalog::CreateTransactionManager() {
	return make_uniq<HoldCheckingManager>(GetAttached(), *writer);
}

void WriterCatalog::Initialize(bool load_builtin) {
	DuckCatalog::Initialize(load_builtin);
	// This flag's only effect is that a failed checkpoint invalidates the instance, and not just the database.
	GetInitialDatabaseFlag(GetAttached()) = false;
	static_cast<WriterManager &>(GetAttached().GetTransactionManager()).BeginReplay();
}

void WriterCatalog::FinalizeLoad(optional_ptr<ClientContext> context) {
	auto &manager = static_cast<WriterManager &>(GetAttached().GetTransactionManager());
	manager.FinishRecovery();
	MaskInvalidation(GetAttached());
	// A ROLLBACK would detach the database without a call of OnDetach.
	if (context && !context->transaction.IsAutoCommit()) {
		manager.StopBackgroundCheckpoints();
	}
	MakeRowGroupLoadsRestartable(GetAttached());
	StopThreadsAtExit();
	instance_writers->AddWriter(*this);
}

unique_ptr<LogicalOperator> WriterCatalog::BindCreateIndex(Binder &binder, CreateStatement &statement,
                                                           TableCatalogEntry &table, unique_ptr<LogicalOperator> scan) {
	auto plan = DuckCatalog::BindCreateIndex(binder, statement, table, std::move(scan));
	static_cast<WriterManager &>(GetAttached().GetTransactionManager())
	    .RebindNewIndex(binder.context, plan->Cast<LogicalCreateIndex>());
	return plan;
}

PhysicalOperator &WriterCatalog::PlanInsert(ClientContext &context, PhysicalPlanGenerator &planner,
                                            LogicalInsert &insert, optional_ptr<PhysicalOperator> input) {
	return AddWritePreparation(context, planner, DuckCatalog::PlanInsert(context, planner, insert, input),
	                           insert.table.GetStorage());
}

PhysicalOperator &WriterCatalog::PlanDelete(ClientContext &context, PhysicalPlanGenerator &planner,
                                            LogicalDelete &deletion, PhysicalOperator &input) {
	return BlockCheckpointsDuringDeletes(planner, DuckCatalog::PlanDelete(context, planner, deletion, input));
}

PhysicalOperator &WriterCatalog::PlanUpdate(ClientContext &context, PhysicalPlanGenerator &planner,
                                            LogicalUpdate &update, PhysicalOperator &input) {
	return AddWritePreparation(context, planner, DuckCatalog::PlanUpdate(context, planner, update, input),
	                           update.table.GetStorage());
}

PhysicalOperator &WriterCatalog::PlanMergeInto(ClientContext &context, PhysicalPlanGenerator &planner,
                                               LogicalMergeInto &merge, PhysicalOperator &input) {
	auto &plan =
	    DuckCatalog::PlanMergeInto(context, planner, merge, AddKeyDeduplication(context, planner, merge, input));
	return BlockCheckpointsDuringDeletes(planner,
	                                     AddWritePreparation(context, planner, plan, merge.table.GetStorage()));
}

void WriterCatalog::ConfirmEpoch() {
	CallRust([&] { writer->confirm_epoch(); });
}

// A lookup that finds nothing waits for the epoch only if an ALTER with IF EXISTS would then succeed. DuckDB also
// searches the default database for every built-in function, such as `pailfs_status`.
CatalogEntryLookup WriterCatalog::TryLookupEntryInternal(CatalogTransaction transaction,
                                                         const EntryLookupInfo &lookup) {
	auto result = ReplayCatalog::TryLookupEntryInternal(transaction, lookup);
	if (result.schema) {
		result.entry = FindListedTable(transaction, *result.schema, lookup.GetEntryIdentifier(), result.entry);
	}
	auto type = lookup.GetCatalogType();
	auto is_alterable =
	    type == CatalogType::TABLE_ENTRY || type == CatalogType::VIEW_ENTRY || type == CatalogType::SEQUENCE_ENTRY;
	if ((result.entry ? !result.entry->internal : is_alterable) && !ReplayManager::GetReplayedDatabase()) {
		ConfirmEpoch();
		if (result.entry && result.entry->type == CatalogType::TABLE_ENTRY && transaction.context) {
			RecordTableLookup(*transaction.context, result.entry->Cast<TableCatalogEntry>());
		}
	}
	return result;
}

DatabaseSize WriterCatalog::GetDatabaseSize(ClientContext &context) {
	ConfirmEpoch();
	return DuckCatalog::GetDatabaseSize(context);
}

vector<MetadataBlockInfo> WriterCatalog::GetMetadataInfo(ClientContext &context) {
	ConfirmEpoch();
	return DuckCatalog::GetMetadataInfo(context);
}

optional_idx WriterCatalog::GetCatalogVersion(ClientContext &context) {
	ConfirmEpoch();
	return DuckCatalog::GetCatalogVersion(context);
}

void WriterCatalog::ScanSchemas(ClientContext &context, std::function<void(SchemaCatalogEntry &)> callback) {
	if (!IsScanForHint()) {
		ConfirmEpoch();
	} else if (!Transaction::TryGet(context, db)) {
		return;
	}
	DuckCatalog::ScanSchemas(context, std::move(callback));
}

CatalogLookupBehavior WriterCatalog::CatalogTypeLookupRule(CatalogType type) const {
	return ChooseLookupRule(db, type);
}

bool WriterCatalog::CheckAmbiguousCatalogOrSchema(ClientContext &context, const Identifier &schema) {
	return MayHaveSchema(context, db, schema) && DuckCatalog::CheckAmbiguousCatalogOrSchema(context, schema);
}

void WriterCatalog::OnDetach(ClientContext &context) {
	static_cast<WriterManager &>(GetAttached().GetTransactionManager()).StopBackgroundCheckpoints();
	EndResultsOfClosedConnections(GetAttached(), context);
	// The caller has one reference, and this call another.
	is_close_deferred = GetAttached().shared_from_this().use_count() > 2;
}

void WriterCatalog::BeginClose(const std::function<void()> &run_checkpoint) {
	instance_writers->CloseWriters(*this, run_checkpoint);
}

bool WriterCatalog::ShouldSkipLastCheckpoint() const {
	return is_close_deferred || HasFailed(*writer);
}

string WriterCatalog::GetDBPath() {
	return "pailfs:" + url;
}

// ATTACH OR REPLACE of the same path opens a new writer only if this one has failed.
bool WriterCatalog::HasConflictingAttachOptions(const string &new_path, const AttachOptions &options) {
	return HasFailed(*writer) || new_path != path || options.db_type != "pailfs" || !options.options.empty();
}

} // namespace pailfs
