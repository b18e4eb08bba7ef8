#include "writer/commit_outcome.hpp"

#include "replay/replay_isolation.hpp"

namespace pailfs {
namespace {

constexpr const char *UNKNOWN_OUTCOME_KEY = "pailfs_unknown_outcome";

enum class Progress : uint8_t { NOT_WRITTEN, WRITTEN, SYNC_UNCONFIRMED, SAVED };

struct PendingCommit;
thread_local PendingCommit *pending_commit = nullptr;

struct PendingCommit {
	PendingCommit(const Writer &writer, CommitPoint commit_point)
	    : writer(writer), commit_point(commit_point), outer(std::exchange(pending_commit, this)) {
	}
	PendingCommit(const PendingCommit &) = delete;
	~PendingCommit() {
		pending_commit = outer;
	}

	const Writer &writer;
	CommitPoint commit_point;
	PendingCommit *outer;
	optional_ptr<UnlockedSyncs> unlocked_syncs;
	Progress progress = Progress::NOT_WRITTEN;
};

void RecordPartialChange(const Writer &writer, const string &operation_name, const ErrorData &error) {
	writer.record_failure("a " + operation_name +
	                      " has failed half-way, so the writer must be opened again: " + error.RawMessage());
}

} // namespace

ErrorData ApplyCommit(ReplayManager &manager, const Writer &writer, ClientContext &context,
                      DuckTransaction &transaction) {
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
	return error;
}

void ApplyRollback(ReplayManager &manager, const Writer &writer, DuckTransaction &transaction) {
	try {
		manager.ReplayManager::RollbackTransaction(transaction);
	} catch (std::exception &exception) {
		RecordPartialChange(writer, "rollback", ErrorData(exception));
	}
}

ErrorData SaveCommit(const Writer &writer, CommitPoint commit_point, const std::function<ErrorData()> &operation,
                     optional_ptr<UnlockedSyncs> unlocked_syncs) {
	PendingCommit commit(writer, commit_point);
	commit.unlocked_syncs = unlocked_syncs;
	auto error = operation();
	if (commit.progress == Progress::SYNC_UNCONFIRMED) {
		return ErrorData(Exception({{UNKNOWN_OUTCOME_KEY, "true"}}, ExceptionType::IO, error.RawMessage()));
	}
	return commit.progress == Progress::SAVED ? ErrorData() : error;
}

bool HasUnknownOutcome(const ErrorData &error) {
	return error.ExtraInfo().count(UNKNOWN_OUTCOME_KEY) > 0;
}

void RecordFileWrite(CommitPoint write) {
	if (pending_commit && pending_commit->commit_point == write && pending_commit->progress == Progress::NOT_WRITTEN) {
		pending_commit->progress = Progress::WRITTEN;
	}
}

void ObserveSync(const std::function<void()> &sync) {
	if (!pending_commit || pending_commit->progress != Progress::WRITTEN) {
		sync();
		return;
	}
	auto permit = pending_commit->writer.begin_sync();
	auto unlocked_scope =
	    pending_commit->unlocked_syncs ? make_uniq<UnlockedSyncs::Scope>(*pending_commit->unlocked_syncs) : nullptr;
	pending_commit->progress = Progress::SYNC_UNCONFIRMED;
	try {
		sync();
	} catch (IOException &exception) {
		// A sync reports a fence only if it has saved nothing.
		if (StringUtil::StartsWith(ErrorData(exception).RawMessage(), string(format_error(ErrorKind::Fenced, "")))) {
			pending_commit->progress = Progress::NOT_WRITTEN;
		}
		throw;
	}
	pending_commit->progress = Progress::SAVED;
}

} // namespace pailfs
