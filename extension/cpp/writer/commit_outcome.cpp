#include "writer/commit_outcome.hpp"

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
