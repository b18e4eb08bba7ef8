#include "workarounds/commit_exclusion.hpp"

#include "adapter/cancellation.hpp"
#include "adapter/writer_catalog.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parallel/meta_pipeline.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/transaction/meta_transaction.hpp"

#include <optional>

namespace pailfs {
namespace {

// Holds the exclusive commit permit until the end of the connection's statement, which precedes an autocommit.
class ExclusionState : public ClientContextState {
public:
	static ExclusionState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<ExclusionState>("pailfs_commit_exclusion");
	}

	// Does nothing unless the transaction of `context` changes a writer's database.
	void LockCommits(ClientContext &context) {
		auto database = context.ActiveTransaction().ModifiedDatabase();
		auto catalog = database ? dynamic_cast<WriterCatalog *>(&database->GetCatalog()) : nullptr;
		if (catalog && !permit) {
			EnableCancellation(context);
			permit = CallRust([&] { return catalog->writer->lock_commits(true); });
		}
	}

	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (error && error->HasError() && error->Type() == ExceptionType::CONSTRAINT &&
		    context.transaction.HasActiveTransaction()) {
			// DuckDB has set this flag to cancel the statement's other tasks, which have ended.
			context.ClearInterrupt();
			try {
				LockCommits(context);
			} catch (std::exception &exception) {
				*error = ErrorData(exception);
			}
		}
		permit.reset();
	}

private:
	std::optional<rust::Box<Permit>> permit;
};

// Is in no pipeline. DuckDB builds the pipelines once for each execution, before any scan has counted its rows.
struct PhysicalCommitExclusion : PhysicalOperator {
	PhysicalCommitExclusion(PhysicalPlan &plan, PhysicalOperator &change)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, change.types, change.estimated_cardinality) {
		children.push_back(change);
	}
	string GetName() const override {
		return "PAILFS_COMMIT_EXCLUSION";
	}
	void BuildPipelines(Pipeline &current, MetaPipeline &meta_pipeline) override {
		auto &context = current.GetClientContext();
		ExclusionState::Get(context).LockCommits(context);
		children[0].get().BuildPipelines(current, meta_pipeline);
	}
};

struct LogicalCommitExclusion : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		return planner.Make<PhysicalCommitExclusion>(planner.CreatePlan(*children[0]));
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}
	bool SupportSerialization() const override {
		return false;
	}
};

} // namespace

void ExcludeCommits(ClientContext &context, unique_ptr<LogicalOperator> &plan) {
	ExclusionState::Get(context);
	if (plan->type == LogicalOperatorType::LOGICAL_EXPLAIN) {
		ExcludeCommits(context, plan->children[0]);
	} else if (plan->type == LogicalOperatorType::LOGICAL_ALTER ||
	           plan->type == LogicalOperatorType::LOGICAL_CREATE_INDEX) {
		auto exclusion = make_uniq<LogicalCommitExclusion>();
		exclusion->children.push_back(std::move(plan));
		plan = std::move(exclusion);
	}
}

} // namespace pailfs
