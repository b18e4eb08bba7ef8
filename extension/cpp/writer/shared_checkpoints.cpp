#include "writer/shared_checkpoints.hpp"

#include "duckdb/logging/logger.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "tuning/wal_bytes.hpp"
#include "tuning/wal_limit.hpp"
#include "writer/commit_exclusion.hpp"
#include "writer/idle_results.hpp"

namespace pailfs {
namespace {

// How long a thread waits for `leader_lock` before it checks for an interrupt. It exceeds a typical failed attempt.
constexpr auto LEADER_LOCK_TIMEOUT = std::chrono::milliseconds(20);

} // namespace

SharedCheckpoints::SharedCheckpoints(ReplayManager &manager, const Writer &writer,
                                     RunningTransactions &running_transactions)
    : manager(manager), database(manager.GetDB()), writer(writer), running_transactions(running_transactions),
      group(manager, writer, running_transactions) {
}

idx_t SharedCheckpoints::GetReplayedIndexBytes() const {
	return database.GetStorageManager().GetWALSize() == 0 ? 0 : replayed_index_bytes.load();
}

void SharedCheckpoints::AddReplayedIndexBytes(idx_t bytes, idx_t logged_bytes) {
	logged_index_bytes =
	    (database.GetStorageManager().GetWALSize() == 0 ? 0 : logged_index_bytes.load()) + logged_bytes;
	replayed_index_bytes = GetReplayedIndexBytes() + bytes;
}

idx_t SharedCheckpoints::GetWalBytes() const {
	return database.GetStorageManager().GetWALSize() + GetReplayedIndexBytes();
}

idx_t SharedCheckpoints::GetLimitedBytes() const {
	auto bytes = GetWalBytes();
	return bytes == 0 ? 0 : bytes + logged_index_bytes;
}

bool SharedCheckpoints::ExceedsWalLimit(idx_t wal_bytes) const {
	return GetLimitedBytes() + wal_bytes > GetWalLimit(database);
}

uint32_t SharedCheckpoints::CountThresholds(idx_t added_wal_bytes) const {
	return count_thresholds(GetWalBytes() + added_wal_bytes, GetCheckpointThreshold(database));
}

std::optional<ErrorData> SharedCheckpoints::Commit(ClientContext &context, DuckTransaction &transaction,
                                                   CheckpointReason reason, idx_t wal_bytes) {
	if (auto table = group.FindTableWithBufferedReplays(transaction); !table.empty()) {
		if (reason == CheckpointReason::WalSize) {
			return std::nullopt;
		}
		throw TransactionException("pailfs: this schema change commits by a checkpoint, which an unbound index of "
		                           "table \"%s\" prevents; load what it needs and run CHECKPOINT, or drop it",
		                           table);
	}
	Member member(context, transaction, reason != CheckpointReason::WalSize);
	return CommitAsMember(member, *writer.start_wait(reason, CountThresholds(wal_bytes)));
}

std::optional<ErrorData> SharedCheckpoints::CommitAtWalLimit(ClientContext &context, DuckTransaction &transaction,
                                                             idx_t wal_bytes) {
	auto limit_bytes = GetWalLimit(database);
	if (auto table = group.FindTableWithBufferedReplays(transaction); !table.empty()) {
		throw TransactionException("pailfs: this commit would exceed the WAL's limit of %s, and an unbound index of "
		                           "table \"%s\" prevents a checkpoint; load what it needs and run CHECKPOINT, drop "
		                           "it, or raise pailfs_max_wal_size",
		                           StringUtil::BytesToHumanReadableString(limit_bytes), table);
	}
	Member member(context, transaction, true);
	return CommitAsMember(member, *writer.start_limit_wait(limit_bytes, wal_bytes > GetCheckpointThreshold(database)));
}

std::optional<ErrorData> SharedCheckpoints::CommitAsMember(Member &member, CheckpointWait &wait) {
	std::exception_ptr failure;
	try {
		// An ALTER's pause continues without a gap, in which new transactions would only fail against it.
		if (auto alter_wait = TakeAlterWait(member.context)) {
			wait.start_pause();
		}
		WaitForCheckpoint(member.context, wait, member);
	} catch (std::exception &) {
		failure = std::current_exception();
	}
	wait.end_pause();
	if (member.has_joined) {
		// Another thread can be committing this transaction. Its result then replaces the failure.
		lock_guard<std::timed_mutex> guard(leader_lock);
		auto &members = group.members;
		members.erase(std::remove(members.begin(), members.end(), &member), members.end());
	}
	if (failure && !member.result) {
		std::rethrow_exception(failure);
	}
	return member.result;
}

rust::Box<CheckpointWait> SharedCheckpoints::WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive) {
	auto wait = writer.start_wait(CheckpointReason::Alter, 0);
	RunningTransactions::Waiting waiting(running_transactions, *transaction.context.lock());
	for (bool should_retry = true; should_retry;) {
		auto blockers =
		    running_transactions.FindBlockers(running_transactions.RecordAlterWait(transaction),
			                                  is_destructive ? MAX_COMMIT_ID : group.last_destructive_commit.load());
		should_retry = CallRust([&] { return wait->wait_for_retry(std::move(blockers)); });
	}
	wait->pause_clients();
	return wait;
}

std::optional<rust::Box<Permit>> SharedCheckpoints::LockCommitsUnlessBlocked(const std::function<bool()> &is_blocked) {
	auto permit = CallRust([&] { return writer.request_commit_permit(); });
	while (!CallRust([&] { return writer.poll_grant(*permit); })) {
		if (is_blocked()) {
			return std::nullopt;
		}
	}
	return permit;
}

bool SharedCheckpoints::RunStatement(ClientContext &context, bool is_forced) {
	auto wait = writer.start_wait(is_forced ? CheckpointReason::ForcedStatement : CheckpointReason::Statement, 0);
	auto result = WaitForCheckpoint(context, *wait, nullptr);
	if (result && result->HasError()) {
		result->Throw();
	}
	ReportWalSize();
	return result.has_value();
}

void SharedCheckpoints::CheckpointIfDue(ClientContext &context, bool is_after_query) {
	auto &storage = database.GetStorageManager();
	// DuckDB's own check adds `wal_autocheckpoint_entries`.
	auto is_due = GetWalBytes() > GetCheckpointThreshold(database) || storage.AutomaticCheckpoint(0);
	if (!is_due) {
		writer.record_checkpoint_attempt(0, 0, {});
		return;
	}
	if (manager.GetActiveCheckpoint().IsValid() || has_automatic_attempt.exchange(true)) {
		return;
	}
	try {
		auto reason = is_after_query ? CheckpointReason::QueryEnd : CheckpointReason::WalSize;
		auto wait = writer.start_wait(reason, CountThresholds(0));
		if (wait->should_attempt()) {
			WaitForCheckpoint(context, *wait, nullptr);
			ReportWalSize();
		}
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): an interrupt only postpones the checkpoint
	}
	has_automatic_attempt = false;
}

void SharedCheckpoints::ReportWalSize() {
	auto warning = writer.record_checkpoint_attempt(
	    GetLimitedBytes(), GetWalLimit(database), running_transactions.FindBlockers({}, group.last_destructive_commit));
	if (!warning.empty()) {
		DUCKDB_LOG_WARNING(database.GetDatabase(), "pailfs: in database %s, %s", database.GetName(), string(warning));
	}
}

void SharedCheckpoints::CancelBlockers(CheckpointWait &wait, const rust::Vec<Blocker> &blockers) {
	for (auto &blocker : blockers) {
		auto message = string(wait.find_cancellation(blocker));
		if (message.empty()) {
			continue;
		}
		// The rollback of a schema change waits for the commit permit, whose holder can start a transaction.
		if (running_transactions.HasCatalogChanges(blocker.transaction_id)) {
			wait.limit_pause();
		}
		if (running_transactions.CancelTransaction(blocker.transaction_id, message)) {
			writer.record_cancellation(message);
			DUCKDB_LOG_WARNING(database.GetDatabase(), "%s", message);
		}
	}
}

std::optional<ErrorData> SharedCheckpoints::WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
                                                              optional_ptr<Member> member) {
	RunningTransactions::Waiting waiting(running_transactions, context);
	while (true) {
		Attempt attempt;
		// GCC 12's ThreadSanitizer misses a lock with the steady clock. A clock step delays only the interrupt check.
		auto deadline = std::chrono::system_clock::now() + LEADER_LOCK_TIMEOUT;
		if (unique_lock<std::timed_mutex> guard {leader_lock, deadline}) {
			if (member && member->result) {
				return member->result;
			}
			if (member && !std::exchange(member->has_joined, true)) {
				group.members.push_back(member.get());
			}
			attempt = TryCheckpoint(context, wait);
		}
		CancelBlockers(wait, attempt.blockers);
		if (attempt.result || !CallRust([&] { return wait.wait_for_retry(std::move(attempt.blockers)); })) {
			return attempt.result;
		}
	}
}

SharedCheckpoints::Attempt SharedCheckpoints::TryCheckpoint(ClientContext &context, CheckpointWait &wait) {
	CallRust([&] { writer.check_failure(); });
	CheckpointScope scope;
	auto &members = group.members;
	auto is_required = std::any_of(members.begin(), members.end(), [](auto member) { return member->is_required; });
	EndIdleResults(database, context, group.FindBlockers(), is_required);
	Attempt attempt {std::nullopt, group.FindBlockers()};
	if (!attempt.blockers.empty()) {
		return attempt;
	}
	auto commit_permit = LockCommitsUnlessBlocked([&] { return !(attempt.blockers = group.FindBlockers()).empty(); });
	if (!commit_permit) {
		return attempt;
	}
	std::optional start_permit = CallRust([&] { return writer.block_starts(); });
	// Only now can no transaction start or commit.
	attempt.blockers = group.FindBlockers();
	auto shared_key = manager.SharedCheckpointLock();
	if (auto exclusive_key = attempt.blockers.empty() ? group.TryLockExclusively(*shared_key) : nullptr) {
		wait.end_pause();
		auto may_vacuum = running_transactions.CountTransactions() == members.size();
		if (members.empty() && !may_vacuum) {
			start_permit.reset();
		}
		attempt.result = members.empty() ? group.RunCheckpoint(context, false, may_vacuum)
		                                 : group.CommitMembers(context, may_vacuum);
	}
	return attempt;
}

} // namespace pailfs
