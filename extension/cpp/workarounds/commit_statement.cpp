#include "workarounds/commit_statement.hpp"

#include "common/volume_files.hpp"
#include "duckdb/execution/operator/helper/physical_transaction.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/planner/operator/logical_transaction.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool CanDeferCommit(ClientContext &context) {
	// DuckDB expands some statements into several, and autocommits only after the last one.
	if (context.transaction.IsAutoCommit() || GetActiveQuery(context)->HasNextStatement() ||
	    ValidChecker::IsInvalidated(context.ActiveTransaction())) {
		return false;
	}
	auto database = context.ActiveTransaction().ModifiedDatabase();
	return database && HasPailfsStorage(*database);
}

struct PhysicalCommit : PhysicalTransaction {
	using PhysicalTransaction::PhysicalTransaction;
	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		if (!CanDeferCommit(context.client)) {
			return PhysicalTransaction::GetDataInternal(context, chunk, input);
		}
		context.client.transaction.SetAutoCommit(true);
		return SourceResultType::FINISHED;
	}
};

struct LogicalCommit : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		return planner.Make<PhysicalCommit>(std::move(info), estimated_cardinality);
	}
	void ResolveTypes() override {
		types.emplace_back(LogicalType::BOOLEAN);
	}
	bool SupportSerialization() const override {
		return false;
	}

	unique_ptr<TransactionInfo> info;
};

} // namespace

void DeferCommitStatement(unique_ptr<LogicalOperator> &plan) {
	if (plan && plan->type == LogicalOperatorType::LOGICAL_TRANSACTION &&
	    plan->Cast<LogicalTransaction>().info->type == TransactionType::COMMIT) {
		auto commit = make_uniq<LogicalCommit>();
		commit->info = std::move(plan->Cast<LogicalTransaction>().info);
		plan = std::move(commit);
	}
}

} // namespace pailfs
