#include "writer/checkpoint_group.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"
#include "replay/replay_isolation.hpp"
#include "writer/commit_outcome.hpp"
#include "writer/commit_validation.hpp"

namespace pailfs {
namespace {

thread_local idx_t checkpoint_depth = 0;

// An ALTER keeps all stored values only if it keeps the row groups, or adds a column to them.
bool HasReplacedColumns(DuckTransaction &transaction) {
	bool has_match = false;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.type == CatalogType::TABLE_ENTRY && old_entry.Parent().type == CatalogType::TABLE_ENTRY) {
			auto &old_table = old_entry.Cast<DuckTableEntry>().GetStorage();
			auto &new_table = old_entry.Parent().Cast<DuckTableEntry>().GetStorage();
			has_match |= new_table.GetRowGroupCollection() != old_table.GetRowGroupCollection() &&
			             new_table.ColumnCount() <= old_table.ColumnCount();
		}
	});
	return has_match;
}

bool IsDestructive(DuckTransaction &transaction) {
	auto properties = transaction.GetUndoProperties();
	return properties.has_updates || (properties.has_catalog_changes && HasReplacedColumns(transaction)) ||
	       (properties.has_dropped_entries && !ListDroppedEntries(transaction, CatalogType::TABLE_ENTRY).empty());
}

// DuckDB ignores the error of a cleanup, and repeats it at the end of each later transaction. That of a commit up to
// `destructive_commit` can refer to segments that a checkpoint frees.
void FinishCleanups(DuckTransactionManager &manager, transaction_t destructive_commit) {
	(manager.*GetQueuedCleanup())();
	lock_guard<mutex> guard(GetCleanupQueueLock(manager));
	for (auto &cleanup : GetQueueEntries(GetCleanupQueue(manager))) {
		for (auto &transaction : cleanup->transactions) {
			if (transaction->commit_id != 0 && transaction->commit_id <= destructive_commit) {
				throw IOException("pailfs: the cleanup of a committed transaction has failed, and must precede a "
				                  "checkpoint; raise memory_limit, and check that temp_directory is readable");
			}
		}
	}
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

CheckpointGroup::Member::Member(ClientContext &context, DuckTransaction &transaction, bool is_required)
    : context(context), transaction(transaction), is_destructive(IsDestructive(transaction)), is_required(is_required) {
}

CheckpointGroup::CheckpointGroup(ReplayManager &manager, const Writer &writer, const CommitGate &gate,
                                 RunningTransactions &running_transactions)
    : manager(manager), database(manager.GetDB()), writer(writer), gate(gate),
      running_transactions(running_transactions) {
}

void CheckpointGroup::RecordCommit(DuckTransaction &transaction) {
	bool is_destructive = transaction.commit_id != 0;
	try {
		is_destructive = is_destructive && IsDestructive(transaction);
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): the commit is applied, so it must not fail for memory
	}
	if (is_destructive) {
		last_destructive_commit = transaction.commit_id;
	}
}

string CheckpointGroup::FindTableWithBufferedReplays(DuckTransaction &transaction) {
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

rust::Vec<Blocker> CheckpointGroup::FindBlockers() {
	std::set<transaction_t> member_ids;
	transaction_t destructive_commit = last_destructive_commit;
	for (auto member : members) {
		member_ids.insert(member->transaction.GetTransactionId());
		destructive_commit = member->is_destructive ? MAX_COMMIT_ID : destructive_commit;
	}
	return running_transactions.FindBlockers(member_ids, destructive_commit);
}

unique_ptr<StorageLockKey> CheckpointGroup::TryLockExclusively(StorageLockKey &shared_key) {
	lock_guard<mutex> guard(GetTransactionLock(manager));
	vector<reference<unique_ptr<StorageLockKey>>> keys;
	for (auto &finished : GetFinishedTransactions(manager)) {
		// A committed UPDATE or DROP TABLE keeps its key until its cleanup, which must precede the checkpoint.
		// With `members`, their commits run that cleanup first.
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

ErrorData CheckpointGroup::CommitMembers(ClientContext &context, bool may_vacuum) {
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
	if (unsaved_members.empty()) {
		return {};
	}
	auto error = DeferSync(GroupKind::CommitsByCheckpoint, [&] { return RunCheckpoint(context, true, may_vacuum); });
	for (auto member : unsaved_members) {
		member->result = error;
		if (!error.HasError()) {
			member->membership = gate.join_group(member->context.GetConnectionId());
		}
	}
	return error;
}

ErrorData CheckpointGroup::DeferSync(GroupKind kind, const std::function<ErrorData()> &checkpoint) {
	auto deferral = gate.defer_syncs();
	auto error = checkpoint();
	if (!error.HasError() && gate.has_unsynced_header()) {
		gate.record_changes(kind);
	}
	return error;
}

// Ends the member's transaction, whatever the result.
ErrorData CheckpointGroup::CommitMember(Member &member) {
	try {
		CallRust([&] { writer.check_failure(); });
		ValidateCommit(member.transaction);
		manager.CheckIndexNames(member.transaction);
	} catch (std::exception &exception) {
		ApplyRollback(manager, writer, member.transaction);
		return ErrorData(exception);
	}
	return ApplyCommit(manager, writer, member.context, member.transaction);
}

ErrorData CheckpointGroup::RunCheckpoint(ClientContext &context, bool is_required, bool may_vacuum) {
	auto &storage = database.GetStorageManager();
	auto &block_manager = storage.GetBlockManager().Cast<SingleFileBlockManager>();
	auto iteration = block_manager.GetCheckpointIteration();
	CheckpointOptions options;
	options.action = is_required ? CheckpointAction::ALWAYS_CHECKPOINT : CheckpointAction::CHECKPOINT_IF_REQUIRED;
	if (!may_vacuum) {
		options.type = CheckpointType::CONCURRENT_CHECKPOINT;
	}
	return CatchCheckpointError(is_required, [&] {
		FinishCleanups(manager, last_destructive_commit);
		storage.CreateCheckpoint(context, options);
		// DuckDB returns silently if the instance is invalidated, or an index cannot be bound.
		if (block_manager.GetCheckpointIteration() != iteration) {
			has_unreliable_wal = false;
		} else if (is_required) {
			throw IOException("DuckDB skipped the checkpoint that the commit needs");
		}
	});
}

ErrorData CheckpointGroup::CatchCheckpointError(bool is_required, const std::function<void()> &checkpoint) {
	try {
		CheckpointScope scope;
		checkpoint();
		manager.retained_columns.ReleaseColumns();
	} catch (std::exception &exception) {
		ErrorData error(exception);
		// DuckDB invalidates nothing if it fails before the checkpoint has started.
		if (is_required || gate.has_unsynced_header() || HasFailedCheckpoint(database) ||
		    ValidChecker::IsInvalidated(database.GetDatabase())) {
			writer.record_failure("a checkpoint failed, so the writer must be opened again: " + error.RawMessage());
		}
		return error;
	}
	return {};
}

} // namespace pailfs
