#include "writer/guarded_writer.hpp"

#include "common/cancellation.hpp"
#include "common/volume_private_members.hpp"
#include "patches/failed_commits.hpp"
#include "replay/replay_isolation.hpp"
#include "writer/cancelled_transactions.hpp"
#include "writer/commit_outcome.hpp"
#include "writer/sequence_values.hpp"

#include <cstdio>
#include <optional>
#include <unistd.h>

namespace pailfs {
namespace {

struct WriteScope;
thread_local WriteScope *current_scope = nullptr;

// A commit, a rollback or a checkpoint of this thread. One that runs inside another is a part of the outer one.
struct WriteScope {
	WriteScope(DatabaseInstance &instance, const Writer &writer) : instance(instance), writer(writer) {
		current_scope = current_scope ? current_scope : this;
	}
	WriteScope(const WriteScope &) = delete;
	~WriteScope() {
		if (mask) {
			mask->WithdrawInvalidation();
		}
		current_scope = current_scope == this ? nullptr : current_scope;
	}

	// Returns the error of `operation`. A fatal one concerns only this database, so it fails the writer instead.
	template <class OPERATION>
	ErrorData RunOperation(OPERATION operation) {
		ErrorData error;
		try {
			error = operation();
		} catch (std::exception &exception) {
			error = ErrorData(exception);
		}
		if (error.HasError() && !file_error.empty()) {
			return ErrorData(ExceptionType::IO, file_error);
		}
		if (error.HasError() && error.Type() == ExceptionType::FATAL) {
			writer.record_failure("the writer must be opened again after this error: " + error.RawMessage());
			return ErrorData(ExceptionType::IO, error.RawMessage());
		}
		return error;
	}

	DatabaseInstance &instance;
	const Writer &writer;
	// `max_execution_time` is suspended, because a read that times out would fail the writer.
	const TimeoutExemption timeout_exemption;
	std::optional<InvalidationMask> mask;
	// The message of the first I/O error in this scope.
	string file_error;
};

constexpr const char *UNKNOWN_OUTCOME = "the outcome of the commit is unknown";

// Returns `error`, of a commit that has been rolled back or never applied, with that outcome in its message.
ErrorData AddNotSavedOutcome(const ErrorData &error) {
	if (error.Type() == ExceptionType::INTERNAL || Exception::InvalidatesDatabase(error.Type())) {
		return error;
	}
	return ErrorData(error.Type(), error.RawMessage() + "; " + NOT_SAVED);
}

// Whether the rows of the connection's transaction are in another database, which has committed them.
bool HasCommittedOtherDatabase(optional_ptr<MetaTransaction> meta_transaction) {
	auto modified_database = meta_transaction ? meta_transaction->ModifiedDatabase() : nullptr;
	return modified_database && HasCommitted(*meta_transaction, *modified_database);
}

} // namespace

bool HasFailed(const Writer &writer) {
	try {
		writer.check_failure();
		return false;
	} catch (rust::Error &) {
		return true;
	}
}

void RecordFileError(const string &message) {
	auto scope = current_scope;
	if (scope && !scope->mask) {
		scope->writer.record_failure(
		    "an I/O error inside a commit, a rollback or a checkpoint has ended the writer, which must "
		    "be opened again: " +
		    message);
		scope->mask.emplace(scope->instance);
		scope->file_error = message;
	}
}

ErrorData RunGuarded(DatabaseInstance &instance, const Writer &writer, const std::function<void()> &operation) {
	WriteScope scope(instance, writer);
	return scope.RunOperation([&] {
		operation();
		return ErrorData();
	});
}

ErrorData GuardedWriterManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	if (IsReplaying() || current_scope) {
		return WriterManager::CommitTransaction(context, transaction);
	}
	std::optional<rust::Box<SigintDeferral>> sigint_deferral;
	try {
		EndReadsOfOtherWriters(transaction);
		CommitSequencesOfOtherWriters(context, duck_transaction);
		SaveSequenceValues(context, duck_transaction);
		if (duck_transaction.ChangesMade()) {
			EnableCancellation(context);
			sigint_deferral = defer_sigints();
			if (IsQueryInterrupted()) {
				TransactionCancellation::ThrowIfCancelled(context);
				throw InterruptException();
			}
		}
	} catch (std::exception &exception) {
		auto is_refused =
		    duck_transaction.ChangesMade() && !HasCommittedOtherDatabase(FindMetaTransaction(duck_transaction));
		RollbackGuarded(transaction);
		return is_refused ? AddNotSavedOutcome(ErrorData(exception)) : ErrorData(exception);
	}
	return CommitGuarded(context, transaction, sigint_deferral.has_value());
}

ErrorData GuardedWriterManager::CommitGuarded(ClientContext &context, Transaction &transaction, bool has_changes) {
	WriteScope scope(db.GetDatabase(), writer);
	bool is_unknown = false;
	// An exception, unlike a returned error, can follow a saved commit.
	bool is_refused = false;
	auto has_saved_rows =
	    has_changes && HasCommittedOtherDatabase(FindMetaTransaction(transaction.Cast<DuckTransaction>()));
	auto error = scope.RunOperation([&] {
		auto result = WriterManager::CommitTransaction(context, transaction);
		is_unknown = HasUnknownOutcome(result);
		is_refused = has_changes && result.HasError();
		return result;
	});
	if (error.HasError() && has_saved_rows) {
		return ErrorData(ExceptionType::TRANSACTION,
		                 error.RawMessage() +
		                     "; the rows are committed, but a sequence of another database can repeat values");
	}
	auto has_ended = error.HasError() && has_changes && HasFailed(writer);
	if (!has_ended && !is_unknown) {
		return is_refused ? AddNotSavedOutcome(error) : error;
	}
	auto outcome = StringUtil::Format("%s, and %s", is_unknown ? UNKNOWN_OUTCOME : NOT_SAVED,
	                                  has_ended ? "the writer has ended"
	                                            : "the writer's next transaction sees it if it was saved");
	// DuckDB's CLI prints no error of a statement that Ctrl-C has interrupted.
	if (context.IsInterrupted() && isatty(STDERR_FILENO)) {
		std::ignore = fprintf(stderr, "pailfs: %s\n", outcome.c_str());
	}
	return ErrorData(ExceptionType::TRANSACTION, error.RawMessage() + "; " + outcome);
}

void GuardedWriterManager::EndReadsOfOtherWriters(Transaction &transaction) {
	auto meta_transaction = FindMetaTransaction(transaction.Cast<DuckTransaction>());
	if (!meta_transaction) {
		return;
	}
	for (auto &[database, entry] : GetDatabaseTransactions(*meta_transaction)) {
		if (&database.get() == &db || entry.state != TransactionState::UNCOMMITTED) {
			continue;
		}
		auto manager = dynamic_cast<GuardedWriterManager *>(&entry.transaction.manager);
		if (manager && entry.transaction.IsReadOnly() && !entry.transaction.Cast<DuckTransaction>().ChangesMade()) {
			entry.state = TransactionState::ROLLED_BACK;
			manager->RollbackGuarded(entry.transaction);
		}
	}
}

// DuckDB does not count a `nextval` among the arguments of an EXECUTE as a write, so a second volume can have changes.
void GuardedWriterManager::CommitSequencesOfOtherWriters(ClientContext &context, DuckTransaction &transaction) {
	auto meta_transaction = FindMetaTransaction(transaction);
	if (!meta_transaction || meta_transaction->ModifiedDatabase().get() != &db) {
		return;
	}
	for (auto &[database, entry] : GetDatabaseTransactions(*meta_transaction)) {
		auto is_pending = &database.get() != &db && entry.state == TransactionState::UNCOMMITTED;
		auto manager = is_pending ? dynamic_cast<GuardedWriterManager *>(&entry.transaction.manager) : nullptr;
		if (!manager) {
			continue;
		}
		entry.state = TransactionState::ROLLED_BACK;
		if (auto error = manager->CommitTransaction(context, entry.transaction); error.HasError()) {
			// Its outcome concerns only the sequence, and would contradict that of the rows.
			auto &message = error.RawMessage();
			auto end = MinValue(message.rfind(string("; ") + NOT_SAVED), message.rfind(string("; ") + UNKNOWN_OUTCOME));
			throw IOException("%s", message.substr(0, end));
		}
		entry.state = TransactionState::COMMITTED;
	}
}

void GuardedWriterManager::RollbackTransaction(Transaction &transaction) {
	EndReadsOfOtherWriters(transaction);
	RollbackGuarded(transaction);
}

void GuardedWriterManager::RollbackGuarded(Transaction &transaction) {
	auto error = RunGuarded(db.GetDatabase(), writer, [&] { WriterManager::RollbackTransaction(transaction); });
	// A failed writer saves nothing more, which is all that a rollback promises.
	if (error.HasError() && !HasFailed(writer)) {
		error.Throw();
	}
}

void GuardedWriterManager::Checkpoint(ClientContext &context, bool force) {
	auto error = RunGuarded(db.GetDatabase(), writer, [&] { WriterManager::Checkpoint(context, force); });
	if (error.HasError()) {
		error.Throw();
	}
}

} // namespace pailfs
