#include "writer/cancelled_transactions.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/commit_statement.hpp"
#include "private_members.hpp"
#include "writer/idle_results.hpp"

namespace pailfs {
namespace {

// Each copy shares the host's objects that its view reads, such as a registered data frame.
vector<unique_ptr<SQLStatement>> CopyNewViews(MetaTransaction &meta_transaction) {
	vector<unique_ptr<SQLStatement>> queries;
	for (AttachedDatabase &database : meta_transaction.OpenedTransactions()) {
		auto transaction = meta_transaction.TryGetTransaction(database);
		if (!transaction || !transaction->IsDuckTransaction()) {
			continue;
		}
		ScanCatalogEntries(transaction->Cast<DuckTransaction>(), [&](CatalogEntry &old_entry, data_ptr_t) {
			if (auto &entry = old_entry.Parent(); entry.type == CatalogType::VIEW_ENTRY && !entry.deleted) {
				queries.push_back(entry.Cast<ViewCatalogEntry>().GetQuery().Copy());
			}
		});
	}
	return queries;
}

} // namespace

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
	// The release of a Python object takes the GIL, under which `sqltype()` waits for the context lock. So these are
	// destroyed after that lock is released.
	vector<unique_ptr<SQLStatement>> view_queries;
	unique_lock<mutex> context_guard(GetContextLock(context), std::try_to_lock);
	auto cause = context_guard && !is_replaced ? GetError() : ErrorData();
	if (!cause.HasError() || !context.transaction.HasActiveTransaction() ||
	    (GetActiveQuery(context) && !TryStopOpenResult(context, cause))) {
		return;
	}
	try {
		view_queries = CopyNewViews(context.ActiveTransaction());
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): the rollback must also run without memory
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
