#include "writer/cancelled_transactions.hpp"

#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/commit_statement.hpp"
#include "private_members.hpp"
#include "writer/idle_results.hpp"

namespace pailfs {

shared_ptr<TransactionCancellation> TransactionCancellation::Get(ClientContext &context) {
	return context.registered_state->GetOrCreate<TransactionCancellation>(STATE_NAME);
}

void TransactionCancellation::ThrowIfCancelled(ClientContext &context) {
	if (auto error = FindError(context); error.HasError()) {
		error.Throw();
	}
}

ErrorData TransactionCancellation::GetError() {
	lock_guard<mutex> guard(lock);
	return error;
}

ErrorData TransactionCancellation::ExchangeError(ErrorData new_error) {
	lock_guard<mutex> guard(lock);
	return std::exchange(error, std::move(new_error));
}

bool TransactionCancellation::CancelTransaction(ClientContext &context, const string &message) {
	lock_guard<mutex> guard(lock);
	if (error.HasError()) {
		return false;
	}
	error = ErrorData(ExceptionType::TRANSACTION, message);
	// A second interrupt could fail the client's ROLLBACK.
	context.Interrupt();
	return true;
}

void TransactionCancellation::TryRollBack(ClientContext &context) {
	unique_lock<mutex> context_guard(GetContextLock(context), std::try_to_lock);
	auto cause = context_guard && !is_replaced ? GetError() : ErrorData();
	if (!cause.HasError() || !context.transaction.HasActiveTransaction() ||
	    (GetActiveQuery(context) && !TryStopOpenResult(context, cause))) {
		return;
	}
	ReplaceTransaction(context, false);
	ExchangeError(std::move(cause));
	is_replaced = true;
}

// A relation is bound without a statement. DuckDB would report an invalidated transaction there, and not the cause.
void TransactionCancellation::StatementBegin(ClientContext &context) {
	if (auto cause = GetError(); cause.HasError() && context.transaction.HasActiveTransaction()) {
		ValidChecker::Invalidate(context.ActiveTransaction(), cause.RawMessage());
	}
}

// `statement_error` belongs to the result. DuckDB's message for an interrupt or an invalidated transaction has no
// cause.
void TransactionCancellation::StatementEnd(ClientContext &, optional_ptr<ErrorData> statement_error) {
	auto cause = GetError();
	if (cause.HasError() && statement_error && statement_error->HasError() &&
	    !Exception::InvalidatesDatabase(statement_error->Type())) {
		*statement_error = std::move(cause);
	}
}

void TransactionCancellation::TransactionCommit(MetaTransaction &, ClientContext &) {
	auto cause = ExchangeError({});
	if (is_replaced.exchange(false)) {
		cause.Throw();
	}
}

void TransactionCancellation::TransactionRollback(MetaTransaction &transaction, ClientContext &context,
                                                  optional_ptr<ErrorData> error) {
	auto cause = ExchangeError({});
	is_replaced = false;
	if (cause.HasError() && ValidChecker::IsInvalidated(transaction) &&
	    IsInsideCommitMethod(transaction, context, error)) {
		cause.Throw();
	}
}

} // namespace pailfs
