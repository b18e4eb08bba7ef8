#include "writer/commit_outcome.hpp"

#include "private_members.hpp"
#include "replay/replay_isolation.hpp"
#include "tuning/committed_changes.hpp"

namespace pailfs {
namespace {

constexpr const char *UNKNOWN_OUTCOME_KEY = "pailfs_unknown_outcome";

void RecordPartialChange(const Writer &writer, const string &operation_name, const ErrorData &error) {
	writer.record_failure("a " + operation_name +
	                      " has failed half-way, so the writer must be opened again: " + error.RawMessage());
}

} // namespace

ErrorData ApplyCommit(ReplayManager &manager, const Writer &writer, ClientContext &context,
                      DuckTransaction &transaction) {
	CommittedChanges changes(transaction);
	InvalidationMask mask(manager.GetDB().GetDatabase());
	ErrorData error;
	bool is_reverted = false;
	try {
		error = manager.ReplayManager::CommitTransaction(context, transaction);
		is_reverted = IsConflict(error.Type());
	} catch (std::exception &exception) {
		error = ErrorData(exception);
	}
	if (error.HasError() && (mask.WithdrawInvalidation() || !is_reverted)) {
		RecordPartialChange(writer, "commit", error);
	}
	if (!error.HasError()) {
		changes.RecordCommit(writer);
	}
	return error;
}

void ApplyRollback(ReplayManager &manager, const Writer &writer, DuckTransaction &transaction) {
	// DuckDB would free the undo buffer after a failure too, although tables still link to its updates. So the changes
	// are undone first, and DuckDB ends a transaction that has none.
	unique_ptr<UndoBufferEntry> undo_entries;
	if (transaction.ChangesMade()) {
		lock_guard<mutex> guard(GetTransactionLock(manager));
		auto error = transaction.Rollback();
		auto &allocator = GetUndoAllocator(GetUndoBuffer(transaction));
		undo_entries = std::move(allocator.head);
		allocator.tail = nullptr;
		if (error.HasError()) {
			RecordPartialChange(writer, "rollback", error);
			manager.failed_undo_entries.push_back(std::move(undo_entries));
		}
	}
	try {
		manager.ReplayManager::RollbackTransaction(transaction);
	} catch (std::exception &exception) {
		RecordPartialChange(writer, "rollback", ErrorData(exception));
	}
}

ErrorData WaitForOutcome(GroupMember &member) {
	auto outcome = member.wait_for_outcome();
	switch (outcome.kind) {
	case OutcomeKind::Saved:
		return {};
	case OutcomeKind::NotSaved:
		return ErrorData(ExceptionType::IO, string(outcome.cause));
	default:
		return ErrorData(Exception({{UNKNOWN_OUTCOME_KEY, "true"}}, ExceptionType::IO, string(outcome.cause)));
	}
}

bool HasUnknownOutcome(const ErrorData &error) {
	return error.ExtraInfo().count(UNKNOWN_OUTCOME_KEY) > 0;
}

} // namespace pailfs
