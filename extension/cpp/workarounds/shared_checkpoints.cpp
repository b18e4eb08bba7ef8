#include "workarounds/shared_checkpoints.hpp"

#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"
#include "workarounds/commit_exclusion.hpp"
#include "workarounds/idle_results.hpp"

namespace pailfs {
namespace {

// Long enough for another thread's attempt. A thread that waits for its checkpoint looks for an interrupt in between.
constexpr auto LEADER_LOCK_TIMEOUT = std::chrono::milliseconds(20);

thread_local idx_t checkpoint_depth = 0;

bool IsDestructive(DuckTransaction &transaction) {
	auto properties = transaction.GetUndoProperties();
	return properties.has_updates ||
	       (properties.has_dropped_entries && !ListDroppedEntries(transaction, CatalogType::TABLE_ENTRY).empty());
}

// DuckDB skips a checkpoint while an index that it cannot bind has row changes from the replay. Returns the name of
// such a table, unless `transaction` drops an index of it.
string FindTableWithBufferedReplays(AttachedDatabase &database, DuckTransaction &transaction) {
	if (!database.GetStorageManager().HasBufferedIndexReplays()) {
		return {};
	}
	auto dropped_indexes = ListDroppedEntries(transaction, CatalogType::INDEX_ENTRY);
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		auto &info = *table.GetStorage().GetDataTableInfo();
		auto is_of_table = [&](CatalogEntry &index) {
			return &index.Cast<DuckIndexEntry>().GetDataTableInfo() == &info;
		};
		if (info.GetIndexes().HasBufferedReplays() &&
		    std::none_of(dropped_indexes.begin(), dropped_indexes.end(), is_of_table)) {
			return table.name.GetIdentifierName();
		}
	}
	return {};
}

} // namespace

CheckpointScope::CheckpointScope() {
	checkpoint_depth++;
}

CheckpointScope::~CheckpointScope() {
	checkpoint_depth--;
}

bool CheckpointScope::IsActive() {
	return checkpoint_depth > 0;
}

SharedCheckpoints::SharedCheckpoints(ReplayManager &manager, const Writer &writer,
                                     RunningTransactions &running_transactions)
    : manager(manager), database(manager.GetDB()), writer(writer), running_transactions(running_transactions) {
}

void SharedCheckpoints::RecordCommit(DuckTransaction &transaction) {
	bool is_destructive = transaction.commit_id != 0;
	try {
		is_destructive = is_destructive && IsDestructive(transaction);
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): the commit is saved, so it must not fail for memory
	}
	if (is_destructive) {
		last_destructive_commit = transaction.commit_id;
	}
}

uint32_t SharedCheckpoints::CountThresholds(idx_t added_wal_bytes) const {
	auto threshold = MaxValue<idx_t>(DBConfig::Get(database).options.checkpoint_wal_size, 1);
	auto count = (database.GetStorageManager().GetWALSize() + added_wal_bytes) / threshold;
	return NumericCast<uint32_t>(ClampValue<idx_t>(count, 1, UINT32_MAX));
}

std::optional<ErrorData> SharedCheckpoints::Commit(ClientContext &context, DuckTransaction &transaction,
                                                   CheckpointReason reason, idx_t wal_bytes) {
	if (auto table = FindTableWithBufferedReplays(database, transaction); !table.empty()) {
		if (reason == CheckpointReason::WalSize) {
			return std::nullopt;
		}
		throw TransactionException("pailfs: this schema change commits by a checkpoint, which an unbound index of "
		                           "table \"%s\" prevents; load what it needs and run CHECKPOINT, or drop it",
		                           table);
	}
	Member member {context, transaction, IsDestructive(transaction)};
	std::exception_ptr failure;
	try {
		auto wait = writer.start_wait(reason, CountThresholds(wal_bytes));
		// An ALTER's pause continues without a gap, in which new transactions would only fail against it.
		if (auto alter_wait = TakeAlterWait(context)) {
			wait->start_pause();
		}
		WaitForCheckpoint(context, *wait, member);
	} catch (std::exception &) {
		failure = std::current_exception();
	}
	if (member.has_joined) {
		// Another thread can be committing this transaction. Its result then replaces the failure.
		lock_guard<std::timed_mutex> guard(leader_lock);
		members.erase(std::remove(members.begin(), members.end(), &member), members.end());
	}
	if (failure && !member.result) {
		std::rethrow_exception(failure);
	}
	return member.result;
}

rust::Box<CheckpointWait> SharedCheckpoints::WaitBeforeAlter(DuckTransaction &transaction, bool is_destructive) {
	auto wait = writer.start_wait(CheckpointReason::Alter, 0);
	for (bool should_retry = true; should_retry;) {
		auto blockers =
		    running_transactions.FindBlockers(running_transactions.RecordAlterWait(transaction),
			                                  is_destructive ? MAX_COMMIT_ID : last_destructive_commit.load());
		should_retry = CallRust([&] { return wait->wait_for_retry(std::move(blockers)); });
	}
	wait->start_pause();
	return wait;
}

bool SharedCheckpoints::RunStatement(ClientContext &context, bool is_forced) {
	auto wait = writer.start_wait(is_forced ? CheckpointReason::ForcedStatement : CheckpointReason::Statement, 0);
	auto result = WaitForCheckpoint(context, *wait, nullptr);
	if (result && result->HasError()) {
		result->Throw();
	}
	return result.has_value();
}

void SharedCheckpoints::CheckpointIfDue(ClientContext &context, bool is_after_query) {
	if (!database.GetStorageManager().AutomaticCheckpoint(0) || manager.GetActiveCheckpoint().IsValid() ||
	    has_automatic_attempt.exchange(true)) {
		return;
	}
	try {
		auto reason = is_after_query ? CheckpointReason::QueryEnd : CheckpointReason::WalSize;
		auto wait = writer.start_wait(reason, CountThresholds(0));
		if (wait->should_attempt()) {
			WaitForCheckpoint(context, *wait, nullptr);
		}
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): an interrupt only postpones the checkpoint
	}
	has_automatic_attempt = false;
}

std::optional<ErrorData> SharedCheckpoints::WaitForCheckpoint(ClientContext &context, CheckpointWait &wait,
                                                              optional_ptr<Member> member) {
	while (true) {
		Attempt attempt;
		if (unique_lock<std::timed_mutex> guard {leader_lock, LEADER_LOCK_TIMEOUT}) {
			if (member && member->result) {
				return member->result;
			}
			if (member && !std::exchange(member->has_joined, true)) {
				members.push_back(member.get());
			}
			attempt = TryCheckpoint(context, wait);
		}
		if (attempt.result || !CallRust([&] { return wait.wait_for_retry(std::move(attempt.blockers)); })) {
			return attempt.result;
		}
	}
}

SharedCheckpoints::Attempt SharedCheckpoints::TryCheckpoint(ClientContext &context, CheckpointWait &wait) {
	CallRust([&] { writer.check_failure(); });
	CheckpointScope scope;
	EndIdleResults(database, context, !members.empty());
	Attempt attempt {std::nullopt, FindBlockers()};
	if (!attempt.blockers.empty()) {
		return attempt;
	}
	std::optional<rust::Box<Permit>> commit_permit, start_permit;
	if (!members.empty()) {
		commit_permit = CallRust([&] { return writer.lock_commits(true); });
		start_permit = CallRust([&] { return writer.block_starts(); });
		// Only now can no transaction start or commit.
		attempt.blockers = FindBlockers();
	}
	auto shared_key = manager.SharedCheckpointLock();
	if (auto exclusive_key = attempt.blockers.empty() ? TryLockExclusively(*shared_key) : nullptr) {
		wait.end_pause();
		attempt.result = members.empty() ? RunCheckpoint(context, false) : CommitMembers(context);
	}
	return attempt;
}

rust::Vec<Blocker> SharedCheckpoints::FindBlockers() {
	std::set<transaction_t> member_ids;
	transaction_t destructive_commit = last_destructive_commit;
	for (auto member : members) {
		member_ids.insert(member->transaction.GetTransactionId());
		destructive_commit = member->is_destructive ? MAX_COMMIT_ID : destructive_commit;
	}
	return running_transactions.FindBlockers(member_ids, destructive_commit);
}

// Releases the keys of members and of finished transactions, which `shared_key` replaces.
unique_ptr<StorageLockKey> SharedCheckpoints::TryLockExclusively(StorageLockKey &shared_key) {
	lock_guard<mutex> guard(GetTransactionLock(manager));
	vector<reference<unique_ptr<StorageLockKey>>> keys;
	for (auto &finished : GetFinishedTransactions(manager)) {
		// A destructive commit must be cleaned up before the checkpoint, which the end of the members does.
		if (GetCheckpointKey(*finished) && (!members.empty() || finished->commit_id > last_destructive_commit)) {
			keys.push_back(GetCheckpointKey(*finished));
		}
	}
	for (auto member : members) {
		if (GetCheckpointKey(member->transaction)) {
			keys.push_back(GetCheckpointKey(member->transaction));
		}
	}
	for (auto &key : keys) {
		key.get().reset();
	}
	auto exclusive_key = manager.TryUpgradeCheckpointLock(shared_key);
	if (!exclusive_key) {
		for (auto &key : keys) {
			key.get() = manager.SharedCheckpointLock();
		}
	}
	return exclusive_key;
}

ErrorData SharedCheckpoints::CommitMembers(ClientContext &context) {
	auto group = std::exchange(members, {});
	auto wal_bytes = database.GetStorageManager().GetWALSize();
	GetRecoveryMode(database) = RecoveryMode::NO_WAL_WRITES;
	vector<Member *> unsaved_members;
	for (auto member : group) {
		if (!member->result.emplace(CommitMember(*member)).HasError()) {
			unsaved_members.push_back(member);
		}
	}
	GetRecoveryMode(database) = RecoveryMode::DEFAULT;
	// DuckDB has added each commit's estimated size, even if it failed, and would later truncate the WAL to the sum.
	database.GetStorageManager().SetWALSize(wal_bytes);
	auto error = unsaved_members.empty() ? ErrorData() : RunCheckpoint(context, true);
	for (auto member : unsaved_members) {
		member->result = error;
	}
	return error;
}

// Ends the member's transaction, whatever the result.
ErrorData SharedCheckpoints::CommitMember(Member &member) {
	ErrorData refusal;
	try {
		CallRust([&] { writer.check_failure(); });
		CheckCatalogConflicts(member.transaction, true);
		manager.CheckIndexNames(member.transaction);
	} catch (std::exception &exception) {
		refusal = ErrorData(exception);
	}
	try {
		if (!refusal.HasError()) {
			return manager.ReplayManager::CommitTransaction(member.context, member.transaction);
		}
		manager.ReplayManager::RollbackTransaction(member.transaction);
		return refusal;
	} catch (std::exception &exception) {
		ErrorData error(exception);
		writer.record_failure(error.RawMessage());
		return error;
	}
}

ErrorData SharedCheckpoints::RunCheckpoint(ClientContext &context, bool is_required) {
	auto &storage = database.GetStorageManager();
	auto &block_manager = storage.GetBlockManager().Cast<SingleFileBlockManager>();
	auto iteration = block_manager.GetCheckpointIteration();
	CheckpointOptions options;
	options.action = is_required ? CheckpointAction::ALWAYS_CHECKPOINT : CheckpointAction::CHECKPOINT_IF_REQUIRED;
	if (manager.GetLastCommit() >= manager.LowestVisibilityBound()) {
		options.type = CheckpointType::CONCURRENT_CHECKPOINT;
	}
	try {
		CheckpointScope scope;
		storage.CreateCheckpoint(context, options);
		// DuckDB returns silently if the instance is invalidated, or an index cannot be bound.
		if (block_manager.GetCheckpointIteration() != iteration) {
			has_unreliable_wal = false;
		} else if (is_required) {
			throw IOException("DuckDB skipped the checkpoint that the commit needs");
		}
	} catch (std::exception &exception) {
		ErrorData error(exception);
		// DuckDB invalidates nothing if it fails before the checkpoint has started.
		if (is_required || ValidChecker::IsInvalidated(database) ||
		    ValidChecker::IsInvalidated(database.GetDatabase())) {
			writer.record_failure("a checkpoint failed, so the writer must be opened again: " + error.RawMessage());
		}
		return error;
	}
	return {};
}

} // namespace pailfs
