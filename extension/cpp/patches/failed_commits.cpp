#include "patches/failed_commits.hpp"

#include "common/volume_files.hpp"
#include "common/volume_private_members.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/transaction/meta_transaction.hpp"

namespace pailfs {
namespace {

optional_ptr<AttachedDatabase> FindModifiedVolume(MetaTransaction &transaction) {
	auto database = transaction.ModifiedDatabase();
	return database && HasPailfsStorage(*database) ? database : nullptr;
}

struct FailedCommitState : ClientContextState {
	// DuckDB calls this before the statement's commit or rollback. `error` belongs to the result.
	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (!context.transaction.HasActiveTransaction()) {
			return;
		}
		CommitTemporaryTablesLast(context);
		// An interrupt aborts the transaction under every invalidation policy.
		if (error && error->HasError() && error->Type() == ExceptionType::INTERRUPT &&
		    FindModifiedVolume(context.ActiveTransaction())) {
			// With `errors_as_json`, the message has to be parsed and converted again.
			auto cause = ErrorData(error->RawMessage()).RawMessage();
			*error = ErrorData(ExceptionType::INTERRUPT, cause + "; " + NOT_SAVED);
			context.ProcessError(*error, context.GetCurrentQuery());
		}
	}

	// DuckDB also calls this after a failed commit, and then throws `error`.
	void TransactionRollback(MetaTransaction &transaction, ClientContext &, optional_ptr<ErrorData> error) override {
		auto volume = error && error->HasError() ? FindModifiedVolume(transaction) : nullptr;
		if (volume && HasCommitted(transaction, *volume)) {
			*error = ErrorData(error->Type(),
			                   StringUtil::Format("%s; the changes of database %s were saved, and must not be repeated",
			                                      error->RawMessage(), volume->GetName()));
		}
	}
};

} // namespace

bool HasCommitted(MetaTransaction &transaction, AttachedDatabase &database) {
	auto &entries = GetDatabaseTransactions(transaction);
	auto entry = entries.find(database);
	return entry != entries.end() && entry->second.state == TransactionState::COMMITTED;
}

void CommitTemporaryTablesLast(ClientContext &context) {
	auto &databases =
	    const_cast<vector<reference<AttachedDatabase>> &>(context.ActiveTransaction().OpenedTransactions());
	auto temporary = std::find_if(databases.begin(), databases.end(),
	                              [](AttachedDatabase &database) { return database.IsTemporary(); });
	if (temporary == databases.end()) {
		return;
	}
	// Only the writers move, so a local database keeps its order relative to the temporary one.
	std::stable_partition(databases.begin(), temporary + 1, [](AttachedDatabase &database) {
		return database.IsReadOnly() || !HasPailfsStorage(database);
	});
}

void RegisterFailedCommitState(ClientContext &context) {
	context.registered_state->GetOrCreate<FailedCommitState>("pailfs_failed_commit");
}

} // namespace pailfs
