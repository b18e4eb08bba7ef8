#include "writer/commit_exclusion.hpp"

#include "common/cancellation.hpp"
#include "common/optional_values.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "duckdb/planner/operator/logical_alter.hpp"
#include "duckdb/planner/operator/logical_create_index.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/deleted_values.hpp"
#include "patches/foreign_key_ends.hpp"
#include "patches/table_definitions.hpp"
#include "patches/table_renames.hpp"
#include "writer/alter_functions.hpp"
#include "writer/alter_preparation.hpp"
#include "writer/index_build_scan.hpp"
#include "writer/outdated_rows.hpp"
#include "writer/stored_dependencies.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

// Returns the manager of the database that the transaction of `context` changes, if that is a writer.
optional_ptr<WriterManager> FindModifiedWriter(ClientContext &context) {
	auto database = context.ActiveTransaction().ModifiedDatabase();
	return database ? dynamic_cast<WriterManager *>(&database->GetTransactionManager()) : nullptr;
}

// A CREATE INDEX IF NOT EXISTS has another operator if the index exists.
optional_ptr<PhysicalCreateIndex> FindIndexBuild(PhysicalOperator &change) {
	return change.type == PhysicalOperatorType::CREATE_INDEX ? &change.Cast<PhysicalCreateIndex>() : nullptr;
}

// Holds the exclusive commit permit until the end of the connection's statement, which precedes an autocommit.
class ExclusionState : public ClientContextState {
public:
	static ExclusionState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<ExclusionState>("pailfs_commit_exclusion");
	}

	// `alter` is null for any other statement, and `build` for a statement that builds no index.
	void BeginSchemaChange(ClientContext &context, optional_ptr<const AlterInfo> alter,
	                       optional_ptr<PhysicalCreateIndex> build) {
		auto manager = FindModifiedWriter(context);
		if (!manager) {
			return;
		}
		auto &transaction = DuckTransaction::Get(context, manager->GetDB());
		if (alter && !alter_wait && ShouldWaitForBlockers(transaction, *alter)) {
			host_function_token = HasHostFunction(context, *alter) ? manager->host_function_token : nullptr;
			alter_wait = manager->WaitBeforeAlter(transaction, IsDestructiveAlter(context, *alter));
		}
		LockCommits(context);
		if (alter) {
			PrepareSnapshot(context, transaction, *alter);
			altered_table = CheckDefinitionIsNewest(context, *alter);
		}
		if (build) {
			CheckTableIsNewest(build->table);
			manager->index_builds.BeginBuild(transaction, build->table);
			CheckNewCollatedIndex(transaction, *build);
			if (!alter) {
				GetPresentValue(permit)->begin_index_build();
			}
		}
	}

	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (auto table = std::exchange(altered_table, nullptr); table && error && error->HasError()) {
			RestoreStorage(context, *table);
		}
		if (error && error->HasError() && error->Type() == ExceptionType::CONSTRAINT &&
		    context.transaction.HasActiveTransaction()) {
			// DuckDB has set this flag to cancel the statement's other tasks, which have ended.
			context.ClearInterrupt();
			try {
				WaitForAppliedCommits(context);
			} catch (std::exception &exception) {
				*error = ErrorData(exception);
			}
		}
		UnlockCommits();
	}

	void UnlockCommits() {
		permit.reset();
	}

	void QueryEnd() override {
		alter_wait.reset();
		host_function_token.reset();
	}

	std::optional<rust::Box<CheckpointWait>> alter_wait;
	std::shared_ptr<void> host_function_token;

private:
	void WaitForAppliedCommits(ClientContext &context) {
		if (auto manager = FindModifiedWriter(context); manager && !permit) {
			EnableCancellation(context);
			CallRust([&] {
				// Once it has been free, the permit's earlier holder has joined a group.
				manager->gate->lock_row_commits();
				manager->gate->wait_for_unsaved_group();
			});
		}
	}

	void LockCommits(ClientContext &context) {
		if (auto manager = FindModifiedWriter(context); manager && !permit) {
			EnableCancellation(context);
			permit = CallRust([&] { return manager->gate->lock_commits(); });
		}
	}

	std::optional<rust::Box<Permit>> permit;
	optional_ptr<TableCatalogEntry> altered_table;
};

// This operator joins no pipeline, and acts only while they are built. DuckDB builds them once for each execution,
// before any scan has counted its rows.
struct PhysicalCommitExclusion : PhysicalOperator {
	PhysicalCommitExclusion(PhysicalPlan &plan, PhysicalOperator &change, unique_ptr<AlterInfo> alter)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, change.types, change.estimated_cardinality),
	      alter(std::move(alter)) {
		children.push_back(change);
	}
	string GetName() const override {
		return "PAILFS_COMMIT_EXCLUSION";
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		auto &context = current.GetClientContext();
		auto &change = children[0].get();
		ExclusionState::Get(context).BeginSchemaChange(context, alter.get(), FindIndexBuild(change));
		change.BuildPipelines(current, meta_pipeline);
		if (change.type == PhysicalOperatorType::CREATE_TABLE_AS ||
		    change.type == PhysicalOperatorType::BATCH_CREATE_TABLE_AS) {
			// This call creates or replaces the table. The query, which can be long, runs without the permit.
			change.sink_state = change.GetGlobalSinkState(context);
			ExclusionState::Get(context).UnlockCommits();
		}
	}

	unique_ptr<AlterInfo> alter;
};

// A CREATE TABLE can replace a table, and gives the parents of its foreign keys new versions.
bool CanReplaceTable(LogicalOperator &plan) {
	return plan.type == LogicalOperatorType::LOGICAL_DROP || plan.type == LogicalOperatorType::LOGICAL_CREATE_TABLE;
}

struct LogicalCommitExclusion : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		auto &change = *children[0];
		if (CanReplaceTable(change)) {
			return planner.Make<PhysicalCommitExclusion>(ReplaceDrop(planner, planner.CreatePlan(change)), nullptr);
		}
		const AlterInfo *alter = change.type == LogicalOperatorType::LOGICAL_ALTER
		                             ? change.Cast<LogicalAlter>().info.get()
		                             : change.Cast<LogicalCreateIndex>().alter_table_info.get();
		// The child's plan takes the original.
		auto alter_copy = alter ? alter->Copy() : nullptr;
		auto &physical_change = ReplaceOwnershipChange(
		    planner, ReplaceTableRename(planner, ReplaceTypeChange(planner, planner.CreatePlan(change))));
		if (auto build = FindIndexBuild(physical_change)) {
			GuardIndexColumns(*build);
		}
		return planner.Make<PhysicalCommitExclusion>(physical_change, std::move(alter_copy));
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}
	bool SupportSerialization() const override {
		return false;
	}
};

} // namespace

bool HasAlterWait(ClientContext &context) {
	return ExclusionState::Get(context).alter_wait.has_value();
}

std::optional<rust::Box<CheckpointWait>> TakeAlterWait(ClientContext &context) {
	auto &state = ExclusionState::Get(context);
	// A query that has passed the pause can delay the commit, and writes must not fail against the ALTER meanwhile.
	return state.host_function_token ? std::nullopt : std::exchange(state.alter_wait, std::nullopt);
}

void ExcludeCommits(ClientContext &context, unique_ptr<LogicalOperator> &plan) {
	ExclusionState::Get(context);
	if (plan->type == LogicalOperatorType::LOGICAL_EXPLAIN) {
		ExcludeCommits(context, plan->children[0]);
	} else if (CanReplaceTable(*plan) || plan->type == LogicalOperatorType::LOGICAL_ALTER ||
	           plan->type == LogicalOperatorType::LOGICAL_CREATE_INDEX) {
		if (plan->type == LogicalOperatorType::LOGICAL_CREATE_INDEX) {
			ScanLastCommit(plan->children[0]->Cast<LogicalGet>());
		}
		auto exclusion = make_uniq<LogicalCommitExclusion>();
		exclusion->children.push_back(std::move(plan));
		plan = std::move(exclusion);
	}
}

} // namespace pailfs
