#include "writer/statement_preparation.hpp"

#include "common/volume_files.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "patches/commit_statement.hpp"
#include "patches/early_commit.hpp"
#include "patches/failed_deletes.hpp"
#include "patches/index_listing.hpp"
#include "patches/pivot_writes.hpp"
#include "writer/commit_exclusion.hpp"
#include "writer/sequence_values.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

// See DuckTransaction::SetModifications, and blocking_deletes.hpp.
bool NeedsCheckpointLock(const DatabaseModificationType &type) {
	return type.UpdateData() || type.AlterTable() || type.CreateCatalogEntry() || type.DropCatalogEntry() ||
	       type.Sequence() || type.CreateIndex() || type.DeleteData();
}

void PrepareStatement(PlannerExtensionInput &input, BoundStatement &statement) {
	DeferCommitStatement(statement.plan);
	if (statement.plan) {
		MarkIndexListings(*statement.plan);
	}
	auto &properties = input.binder.GetStatementProperties();
	for (auto &[name, change] : properties.modified_databases) {
		auto database = DatabaseManager::Get(input.context).GetDatabase(input.context, name);
		if (!database || database->IsReadOnly() || !HasPailfsStorage(*database)) {
			continue;
		}
		RefuseWritesOfPivotQuery(*statement.plan);
		RegisterAbortedCommitCheck(input.context);
		RegisterDeleteCleanup(input.context);
		ExcludeCommits(input.context, statement.plan);
		if (properties.return_type == StatementReturnType::QUERY_RESULT) {
			CommitBeforeFirstRow(statement.plan);
		}
		auto &transaction = DuckTransaction::Get(input.context, *database);
		auto manager = dynamic_cast<WriterManager *>(&transaction.manager);
		if (manager && NeedsCheckpointLock(change.modifications)) {
			manager->WaitForRunningCheckpoint();
		}
		if (change.modifications.Sequence()) {
			ReserveSequenceValues(input.context, transaction);
			// A prepared statement must pass here in each transaction that executes it.
			properties.always_require_rebind = true;
		}
	}
}

} // namespace

void RegisterStatementPreparation(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.post_bind_function = PrepareStatement;
	PlannerExtension::Register(instance.config, std::move(extension));
}

} // namespace pailfs
