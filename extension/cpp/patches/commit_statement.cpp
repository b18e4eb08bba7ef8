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

#include <unwind.h>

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

constexpr idx_t MAX_FRAME_COUNT = 16;

// Returns the stack pointer of each innermost frame. A frame ends at the stack pointer of the next.
vector<uintptr_t> ListStackPointers() {
	vector<uintptr_t> pointers;
	pointers.reserve(MAX_FRAME_COUNT);
	auto add_frame = [](_Unwind_Context *frame, void *output) {
		auto &result = *static_cast<vector<uintptr_t> *>(output);
		result.push_back(_Unwind_GetCFA(frame));
		return result.size() < MAX_FRAME_COUNT ? _URC_NO_REASON : _URC_END_OF_STACK;
	};
	_Unwind_Backtrace(add_frame, &pointers);
	return pointers;
}

// Needs no symbol. `error` is a local variable of `RunTransactionStatementInternal`. Its caller is
// `RunTransactionStatement`, whose argument is in the next frame: that of `Connection::Commit` or `Rollback`, or of a
// function that has inlined them. That function can have both arguments, and counts as a rollback then.
__attribute__((no_sanitize("address"))) bool HasCommitArgument(const ErrorData &error) {
	auto pointers = ListStackPointers();
	auto frame_end = std::upper_bound(pointers.begin(), pointers.end(), reinterpret_cast<uintptr_t>(&error));
	if (frame_end == pointers.begin() || pointers.end() - frame_end < 3) {
		return false;
	}
	bool has_commit = false;
	for (auto address = frame_end[1]; address + sizeof(TransactionInfo) <= frame_end[2];
	     address += alignof(TransactionInfo)) {
		// NOLINTBEGIN(performance-no-int-to-ptr)
		auto &info = *reinterpret_cast<const TransactionInfo *>(address);
		if (info.info_type == TransactionInfo::TYPE &&
		    IsVirtualTableOf(*reinterpret_cast<const uintptr_t *>(address), typeid(TransactionInfo))) {
			if (info.type == TransactionType::ROLLBACK) {
				return false;
			}
			has_commit |= info.type == TransactionType::COMMIT;
		}
		// NOLINTEND(performance-no-int-to-ptr)
	}
	return has_commit;
}

// `Connection::Commit` plans no statement, and only the call stack distinguishes its rollback from a requested one.
class AbortedCommitState : public ClientContextState {
public:
	void TransactionRollback(MetaTransaction &transaction, ClientContext &context,
	                         optional_ptr<ErrorData> error) override {
		auto database = ValidChecker::IsInvalidated(transaction) ? transaction.ModifiedDatabase() : nullptr;
		if (database && HasPailfsStorage(*database) && IsInsideCommitMethod(transaction, context, error)) {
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

bool IsInsideCommitMethod(MetaTransaction &transaction, ClientContext &context, optional_ptr<ErrorData> error) {
	if (IsInsideFunction("_ZN6duckdb10Connection6CommitEv")) {
		return true;
	}
	// A program that links DuckDB statically need not export that symbol. Other rollbacks pass other errors.
	return !GetActiveQuery(context) && error && error->Type() == ExceptionType::TRANSACTION &&
	       error->RawMessage() == ValidChecker::InvalidatedMessage(transaction) && HasCommitArgument(*error);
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
