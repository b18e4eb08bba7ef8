#include "patches/commit_statement.hpp"

#include "common/cancellation_state.hpp"
#include "common/host_calls.hpp"
#include "common/volume_files.hpp"
#include "duckdb/execution/operator/helper/physical_transaction.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/planner/operator/logical_transaction.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool HasModifiedVolume(ClientContext &context) {
	auto database = context.transaction.IsAutoCommit() ? nullptr : context.ActiveTransaction().ModifiedDatabase();
	return database && HasPailfsStorage(*database);
}

[[noreturn]] void ThrowAbortedCommit() {
	throw TransactionException("pailfs: the commit is not saved, because an earlier error has aborted its "
	                           "transaction; repeat the transaction without the failed statement");
}

// `Connection::Commit` plans no statement, and only the call stack distinguishes its rollback from a requested one.
class AbortedCommitState : public ClientContextState {
public:
	void TransactionRollback(MetaTransaction &transaction, ClientContext &) override {
		auto database = ValidChecker::IsInvalidated(transaction) ? transaction.ModifiedDatabase() : nullptr;
		if (database && HasPailfsStorage(*database) && IsInsideCommitMethod()) {
			ThrowAbortedCommit();
		}
	}
};

struct PhysicalCommit : PhysicalTransaction {
	using PhysicalTransaction::PhysicalTransaction;
	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		if (auto error = CancellationState::FindError(context.client); error.HasError()) {
			context.client.transaction.Rollback(error);
			error.Throw();
		}
		if (!HasModifiedVolume(context.client)) {
			return PhysicalTransaction::GetDataInternal(context, chunk, input);
		}
		if (auto &transaction = context.client.ActiveTransaction(); ValidChecker::IsInvalidated(transaction)) {
			// This rolls back.
			PhysicalTransaction::GetDataInternal(context, chunk, input);
			ThrowAbortedCommit();
		}
		// DuckDB expands some statements into several, and autocommits only after the last one.
		if (GetActiveQuery(context.client)->HasNextStatement()) {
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

bool IsInsideCommitMethod() {
	return IsInsideFunction("_ZN6duckdb10Connection6CommitEv");
}

void RegisterAbortedCommitCheck(ClientContext &context) {
	context.registered_state->GetOrCreate<AbortedCommitState>("pailfs_aborted_commit");
}

void DeferCommitStatement(unique_ptr<LogicalOperator> &plan) {
	if (plan && plan->type == LogicalOperatorType::LOGICAL_TRANSACTION &&
	    plan->Cast<LogicalTransaction>().info->type == TransactionType::COMMIT) {
		auto commit = make_uniq<LogicalCommit>();
		commit->info = std::move(plan->Cast<LogicalTransaction>().info);
		plan = std::move(commit);
	}
}

} // namespace pailfs
