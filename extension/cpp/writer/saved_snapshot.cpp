#include "writer/saved_snapshot.hpp"

#include "private_members.hpp"
#include "writer/commit_outcome.hpp"

namespace pailfs {

DuckTransaction &SavedSnapshot::StartTransaction(ClientContext &context) {
	lock_guard<mutex> guard(lock);
	auto &transaction = manager.ReplayManager::StartTransaction(context).Cast<DuckTransaction>();
	if (idle_transaction && group_id == gate.get_unsaved_group_id()) {
		lock_guard<mutex> transaction_guard(GetTransactionLock(manager));
		transaction.view.visibility_bound = idle_transaction->view.visibility_bound;
	}
	return transaction;
}

void SavedSnapshot::RetainSnapshot(ClientContext &context) {
	// No sync runs while the caller has the permit.
	auto unsaved_group_id = gate.get_unsaved_group_id();
	ReleaseSnapshotBefore(unsaved_group_id);
	lock_guard<mutex> guard(lock);
	if (!idle_transaction) {
		idle_transaction = StartIdleTransaction(context);
		group_id = unsaved_group_id;
	}
}

// DuckDB's StartTransaction needs a connection with an open transaction, which a committing one no longer has.
DuckTransaction &SavedSnapshot::StartIdleTransaction(ClientContext &context) {
	lock_guard<mutex> guard(GetTransactionLock(manager));
	auto start_time = GetNextTimestamp(manager)++;
	// The committing transaction is older, so the lowest bound of all transactions does not change.
	SnapshotView view(GetNextTransactionId(manager)++, VisibilityBound::Before(start_time));
	auto &transactions = GetActiveTransactions(manager);
	transactions.push_back(make_uniq<DuckTransaction>(manager, context, start_time, view, idx_t(0)));
	return *transactions.back();
}

void SavedSnapshot::ReleaseSavedSnapshot() {
	auto unsaved_group_id = gate.get_unsaved_group_id();
	if (last_release_group_id.exchange(unsaved_group_id) != unsaved_group_id) {
		ReleaseSnapshotBefore(unsaved_group_id);
	}
}

void SavedSnapshot::ReleaseAnySnapshot() {
	ReleaseSnapshotBefore(NumericLimits<uint64_t>::Maximum());
}

void SavedSnapshot::ReleaseSnapshotBefore(uint64_t end_group_id) {
	unique_lock<mutex> guard(lock);
	auto transaction = group_id < end_group_id ? std::exchange(idle_transaction, nullptr) : nullptr;
	guard.unlock();
	// This runs the cleanup of the group's commits, which can read blocks.
	if (transaction) {
		ApplyRollback(manager, writer, *transaction);
	}
}

} // namespace pailfs
