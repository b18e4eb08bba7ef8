#include "writer/shared_checkpoints.hpp"

#include "duckdb/logging/logger.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "tuning/index_buffers.hpp"
#include "tuning/wal_bytes.hpp"
#include "tuning/wal_limit.hpp"
#include "writer/commit_exclusion.hpp"
#include "writer/commit_outcome.hpp"
#include "writer/guarded_writer.hpp"
#include "writer/idle_results.hpp"

namespace pailfs {

SharedCheckpoints::SharedCheckpoints(ReplayManager &manager, const Writer &writer, const CommitGate &gate,
                                     RunningTransactions &running_transactions, SavedSnapshot &saved_snapshot)
    : manager(manager), database(manager.GetDB()), writer(writer), gate(gate),
      running_transactions(running_transactions), saved_snapshot(saved_snapshot),
      group(manager, writer, gate, running_transactions), background_task([&writer] {
	      writer.record_failure("a checkpoint was interrupted, so the writer must be opened again");
      }) {
}

idx_t SharedCheckpoints::GetReplayedIndexBytes() const {
	return database.GetStorageManager().GetWALSize() == 0 ? 0 : replayed_index_bytes.load();
}

void SharedCheckpoints::AddReplayedIndexBytes(idx_t bytes, idx_t logged_bytes) {
	if (database.GetStorageManager().GetWALSize() == 0) {
		checkpointed_index_memory = GetIndexBytes(BufferManager::GetBufferManager(database));
	}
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

idx_t SharedCheckpoints::GetDueBytes() const {
	auto &buffer_manager = BufferManager::GetBufferManager(database);
	// Inserts and deletes load the index buffers that they change, and a checkpoint frees those that it writes.
	auto expected_bytes = checkpointed_index_memory + GetReplayedIndexBytes() + logged_index_bytes;
	auto rewritten_bytes = MaxValue(GetIndexBytes(buffer_manager), expected_bytes) - expected_bytes;
	auto threshold_bytes = GetCheckpointThreshold(database);
	auto grown_bytes = grow_checkpoint_threshold(threshold_bytes, rewritten_bytes, buffer_manager.GetMaxMemory());
	// Readers need memory for a WAL at the limit, which is four thresholds by default. So only a raised
	// `pailfs_max_wal_size` permits growth, which saves three quarters of the upload. See journal/random-keys.md.
	return MaxValue(threshold_bytes, MinValue<idx_t>(grown_bytes, GetWalLimit(database) / 4));
}

WalState SharedCheckpoints::GetWalState() const {
	return {group.has_unreliable_wal, GetLimitedBytes(), GetCheckpointThreshold(database), GetWalLimit(database)};
}

uint32_t SharedCheckpoints::CountThresholds(idx_t added_wal_bytes) const {
	return count_thresholds(GetWalBytes() + added_wal_bytes, GetDueBytes());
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
	return CommitAsMember(member, *gate.start_wait(reason, CountThresholds(wal_bytes)));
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
	return CommitAsMember(member, *gate.start_limit_wait(limit_bytes, wal_bytes > GetCheckpointThreshold(database)));
}

std::optional<ErrorData> SharedCheckpoints::CommitAsMember(Member &member, CheckpointWait &wait) {
	std::exception_ptr failure;
	bool has_result = false;
	try {
		// An ALTER's pause continues without a gap, in which new transactions would only fail against it.
		if (auto alter_wait = TakeAlterWait(member.context)) {
			wait.start_pause();
		}
		QueueMember(member);
		has_result = WaitForCheckpoint(member.context, wait, member).has_value();
	} catch (std::exception &) {
		failure = std::current_exception();
	}
	wait.end_pause();
	if (!DequeueMember(member) && member.has_joined && !has_result) {
		// Another thread can be committing this transaction. Its result then replaces the failure.
		auto leader_permit = gate.lead_checkpoint(true);
		lock_guard<mutex> guard(members_lock);
		auto &members = group.members;
		members.erase(std::remove(members.begin(), members.end(), &member), members.end());
	}
	if (failure && !member.result) {
		std::rethrow_exception(failure);
	}
	return member.membership ? WaitForOutcome(**member.membership) : member.result;
}

void SharedCheckpoints::QueueMember(Member &member) {
	lock_guard<mutex> guard(queue_lock);
	queued_members.push_back(&member);
}

bool SharedCheckpoints::DequeueMember(Member &member) {
	lock_guard<mutex> guard(queue_lock);
	auto entry = std::find(queued_members.begin(), queued_members.end(), &member);
	if (entry == queued_members.end()) {
		return false;
	}
	queued_members.erase(entry);
	return true;
}

void SharedCheckpoints::AdmitQueuedMembers() {
	lock_guard<mutex> guard(queue_lock);
	group.members.insert(group.members.end(), queued_members.begin(), queued_members.end());
	for (auto member : std::exchange(queued_members, {})) {
		member->has_joined = true;
	}
}

rust::Box<CheckpointWait> SharedCheckpoints::WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive) {
	auto wait = gate.start_wait(CheckpointReason::Alter, 0);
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
	auto permit = CallRust([&] { return gate.request_commit_permit(); });
	while (!CallRust([&] { return permit->poll_grant(); })) {
		if (is_blocked()) {
			return std::nullopt;
		}
	}
	saved_snapshot.ReleaseAnySnapshot();
	return permit;
}

bool SharedCheckpoints::RunStatement(ClientContext &context, bool is_forced) {
	auto wait = gate.start_wait(is_forced ? CheckpointReason::ForcedStatement : CheckpointReason::Statement, 0);
	auto result = WaitForCheckpoint(context, *wait, nullptr);
	if (result && result->HasError()) {
		result->Throw();
	}
	if (result) {
		CallRust([&] { gate.wait_for_unsaved_group(); });
	}
	ReportWalSize();
	return result.has_value();
}

bool SharedCheckpoints::RunInTransaction(DuckTransaction &transaction, const std::function<void()> &checkpoint) {
	auto is_blocked = [&] { return !running_transactions.FindBlockers({transaction.GetTransactionId()}, 0).empty(); };
	auto permit = LockCommitsUnlessBlocked(is_blocked);
	if (!permit) {
		return false;
	}
	auto error = group.DeferSync(GroupKind::Checkpoint, [&] { return group.CatchCheckpointError(false, checkpoint); });
	if (error.HasError()) {
		error.Throw();
	}
	permit.reset();
	CallRust([&] { gate.wait_for_unsaved_group(); });
	return true;
}

unique_lock<std::timed_mutex> SharedCheckpoints::WaitForRunningCheckpoint() {
	constexpr auto INTERRUPT_CHECK_INTERVAL = std::chrono::milliseconds(20);
	unique_lock<std::timed_mutex> guard(checkpoint_lock, std::defer_lock);
	auto started_at = std::chrono::steady_clock::now();
	// GCC 12's ThreadSanitizer misses a lock with the steady clock.
	while (!guard.try_lock_until(std::chrono::system_clock::now() + INTERRUPT_CHECK_INTERVAL)) {
		CallRust([&] { writer.check_failure(); });
		auto waited = (std::chrono::steady_clock::now() - started_at) / std::chrono::milliseconds(1);
		if (is_wait_interrupted(NumericCast<uint64_t>(waited))) {
			throw InterruptException();
		}
	}
	return guard;
}

std::shared_ptr<StorageLockKey> SharedCheckpoints::BlockCheckpoints(DuckTransaction &transaction) {
	auto guard = WaitForRunningCheckpoint();
	return running_transactions.ShareStatementKey(transaction, manager.SharedCheckpointLock());
}

void SharedCheckpoints::CheckpointIfDue(ClientContext &context, bool is_after_query) {
	auto entry_limit = Settings::Get<WalAutocheckpointEntriesSetting>(database.GetDatabase());
	auto is_due = (GetWalBytes() > GetCheckpointThreshold(database) && GetWalBytes() > GetDueBytes()) ||
	              (entry_limit > 0 && database.GetStorageManager().GetWALEntriesCount() >= entry_limit);
	if (!is_due) {
		gate.record_checkpoint_attempt(0, 0, {});
		return;
	}
	try {
		auto reason = is_after_query ? CheckpointReason::QueryEnd : CheckpointReason::WalSize;
		auto wait = gate.start_wait(reason, CountThresholds(0));
		if (manager.GetActiveCheckpoint().IsValid() || !wait->should_attempt()) {
			return;
		}
		std::shared_ptr<AutomaticClaim> claim(new AutomaticClaim {gate.claim_automatic_checkpoint()});
		if (claim->permit->is_held()) {
			auto result = WaitForCheckpoint(context, *wait, nullptr, claim);
			if (!claim->is_in_background) {
				ReportAutomaticCheckpoint(result.value_or(ErrorData()));
			}
		}
	} catch (std::exception &exception) {
		ReportAutomaticCheckpoint(ErrorData(exception));
	}
}

void SharedCheckpoints::ReportAutomaticCheckpoint(const ErrorData &error) noexcept {
	try {
		if (error.HasError()) {
			DUCKDB_LOG_WARNING(database.GetDatabase(), "pailfs: the automatic checkpoint of database %s has failed: %s",
			                   database.GetName(), error.RawMessage());
		}
		ReportWalSize();
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): the saved commit must not fail for lack of memory
	}
}

void SharedCheckpoints::ReportWalSize() {
	auto warning = gate.record_checkpoint_attempt(GetLimitedBytes(), GetWalLimit(database),
	                                              running_transactions.FindBlockers({}, group.last_destructive_commit));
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
			gate.record_cancellation(message);
			DUCKDB_LOG_WARNING(database.GetDatabase(), "%s", message);
		}
	}
}

std::optional<ErrorData> SharedCheckpoints::WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
                                                              optional_ptr<Member> member,
                                                              const std::shared_ptr<AutomaticClaim> &claim) {
	RunningTransactions::Waiting waiting(running_transactions, context);
	while (true) {
		Attempt attempt;
		if (auto leader_permit = gate.lead_checkpoint(false); leader_permit->is_held()) {
			lock_guard<mutex> guard(members_lock);
			if (member && member->result) {
				return member->result;
			}
			if (member && DequeueMember(*member)) {
				group.members.push_back(member.get());
				member->has_joined = true;
			}
			attempt = TryCheckpoint(context, wait, claim);
		}
		CancelBlockers(wait, attempt.blockers);
		if (attempt.result || !CallRust([&] { return wait.wait_for_retry(std::move(attempt.blockers)); })) {
			return attempt.result;
		}
	}
}

SharedCheckpoints::Attempt SharedCheckpoints::TryCheckpoint(ClientContext &context, CheckpointWait &wait,
                                                            const std::shared_ptr<AutomaticClaim> &claim) {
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
	auto start_permit = CallRust([&] { return gate.block_starts(); });
	auto exclusion = std::make_shared<Exclusion>(Exclusion {std::move(*commit_permit), std::move(start_permit), claim});
	// Each commit that has arrived during those waits would otherwise need a checkpoint of its own.
	AdmitQueuedMembers();
	// Only now can no transaction start or commit.
	attempt.blockers = group.FindBlockers();
	if (!attempt.blockers.empty()) {
		return attempt;
	}
	if (!claim || !members.empty() || !TryStartInBackground(context, exclusion)) {
		attempt.result = TryWriteCheckpoint(context, *exclusion, [&] { wait.end_pause(); });
	} else if (claim->is_in_background) {
		attempt.result.emplace();
	}
	return attempt;
}

bool SharedCheckpoints::TryStartInBackground(ClientContext &context, std::shared_ptr<Exclusion> &exclusion) {
	// The wait for the checkpoint would count toward the timeout of this connection's next statement.
	if (Settings::Get<MaxExecutionTimeSetting>(context) > 0) {
		return false;
	}
	return background_task.TryStart(context, [&](ClientContext &own_context, auto &release_caller) {
		auto own_exclusion = std::move(exclusion);
		auto on_start = [&] {
			own_exclusion->claim->is_in_background = true;
			release_caller();
		};
		// An error that matters has ended the writer, whose next transaction reports it.
		RunGuarded(database.GetDatabase(), writer, [&] {
			CheckpointScope scope;
			if (auto result = TryWriteCheckpoint(own_context, *own_exclusion, on_start)) {
				ReportAutomaticCheckpoint(*result);
			}
		});
	});
}

std::optional<ErrorData> SharedCheckpoints::TryWriteCheckpoint(ClientContext &context, Exclusion &exclusion,
                                                               const std::function<void()> &on_start) {
	lock_guard<std::timed_mutex> guard(checkpoint_lock);
	auto shared_key = manager.SharedCheckpointLock();
	auto exclusive_key = group.TryLockExclusively(*shared_key);
	if (!exclusive_key) {
		return std::nullopt;
	}
	auto member_count = group.members.size();
	auto may_vacuum = running_transactions.CountTransactions() == member_count;
	on_start();
	if (member_count > 0) {
		return group.CommitMembers(context, may_vacuum);
	}
	if (!may_vacuum) {
		exclusion.start_permit.reset();
	}
	return group.DeferSync(GroupKind::Checkpoint, [&] { return group.RunCheckpoint(context, false, may_vacuum); });
}

} // namespace pailfs
