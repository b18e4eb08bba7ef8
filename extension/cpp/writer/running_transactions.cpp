#include "writer/running_transactions.hpp"

#include "duckdb/common/types/timestamp.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "private_members.hpp"
#include "writer/cancelled_transactions.hpp"

namespace pailfs {

using Clock = std::chrono::steady_clock;

// When a connection was last seen inside a statement.
class ActivityState : public ClientContextState {
public:
	void QueryEnd() override {
		active_at = Clock::now();
	}
	atomic<Clock::time_point> active_at {Clock::now()};
	atomic<RunningTransactions *> awaited_transactions {nullptr};
};

namespace {

uint64_t CountMicrosecondsSince(Clock::time_point time) {
	return NumericCast<uint64_t>(std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - time).count());
}

// The transaction's own thread changes its fields without a lock that another thread could wait for. An atomic load
// returns the old or the new value. Both are acceptable, since DuckDB's checkpoint lock makes the final decision.
template <class VALUE>
VALUE LoadRelaxed(const VALUE &field) {
	VALUE value;
	__atomic_load(&field, &value, __ATOMIC_RELAXED);
	return value;
}

shared_ptr<ActivityState> GetActivity(ClientContext &context) {
	return context.registered_state->GetOrCreate<ActivityState>("pailfs_activity");
}

} // namespace

RunningTransactions::Waiting::Waiting(RunningTransactions &transactions, ClientContext &context)
    : activity(GetActivity(context)) {
	activity->awaited_transactions = &transactions;
}

RunningTransactions::Waiting::~Waiting() {
	activity->awaited_transactions = nullptr;
}

void RunningTransactions::AddTransaction(ClientContext &context, DuckTransaction &transaction) {
	auto activity = GetActivity(context);
	auto cancellation = TransactionCancellation::Get(context);
	auto now = Clock::now();
	activity->active_at = now;
	gate.record_transaction_start();
	lock_guard<mutex> guard(lock);
	records.emplace(transaction.GetTransactionId(), Record {context, context.ActiveTransaction(), std::move(activity),
	                                                        std::move(cancellation), now, &transaction});
}

idx_t RunningTransactions::CountTransactions() {
	lock_guard<mutex> guard(lock);
	return records.size();
}

optional_ptr<MetaTransaction> RunningTransactions::FindMetaTransaction(DuckTransaction &transaction) {
	lock_guard<mutex> guard(lock);
	auto entry = records.find(transaction.GetTransactionId());
	auto is_listed = entry != records.end() && entry->second.transaction == &transaction;
	return is_listed ? &entry->second.meta_transaction : nullptr;
}

std::shared_ptr<StorageLockKey> RunningTransactions::ShareStatementKey(DuckTransaction &transaction,
                                                                       unique_ptr<StorageLockKey> key) {
	lock_guard<mutex> guard(lock);
	auto &statement_key = records.at(transaction.GetTransactionId()).statement_key;
	auto shared_key = statement_key.lock();
	if (!shared_key) {
		shared_key.reset(key.release());
		statement_key = shared_key;
	}
	return shared_key;
}

RunningTransactions::Ending::Ending(RunningTransactions &transactions, DuckTransaction &transaction)
    : transactions(transactions) {
	lock_guard<mutex> guard(transactions.lock);
	auto entry = transactions.records.find(transaction.GetTransactionId());
	// An index session's transaction has the id of the one that creates the index.
	if (entry != transactions.records.end() && entry->second.transaction == &transaction) {
		entry->second.CopyTransactionState();
		entry->second.transaction = nullptr;
		id = entry->first;
		connection_id = entry->second.context.GetConnectionId();
		is_read_only = entry->second.is_read_only;
	}
}

RunningTransactions::Ending::~Ending() {
	if (id) {
		unique_lock<mutex> guard(transactions.lock);
		transactions.records.erase(*id);
		guard.unlock();
		transactions.gate.record_transaction_end(connection_id, !is_read_only && !is_committed);
	}
}

void RunningTransactions::Record::CopyTransactionState() {
	if (transaction) {
		bound = LoadRelaxed(transaction->view.visibility_bound);
		has_checkpoint_key = LoadRelaxed(GetCheckpointKeyPointer(*transaction)) != nullptr || !statement_key.expired();
		is_read_only = LoadRelaxed(GetReadOnlyFlag(*transaction));
	}
}

rust::Vec<Blocker> RunningTransactions::FindBlockers(const std::set<transaction_t> &ignored_ids,
                                                     transaction_t destructive_commit) {
	rust::Vec<Blocker> blockers;
	lock_guard<mutex> guard(lock);
	for (auto &[id, record] : records) {
		record.CopyTransactionState();
		if (ignored_ids.count(id) == 0 && (record.has_checkpoint_key || destructive_commit >= record.bound)) {
			blockers.push_back(DescribeBlocker(record));
			blockers.back().transaction_id = id;
		}
	}
	return blockers;
}

bool RunningTransactions::HasCatalogChanges(transaction_t id) {
	lock_guard<mutex> guard(lock);
	auto entry = records.find(id);
	return entry != records.end() && entry->second.transaction &&
	       entry->second.transaction->catalog_version >= TRANSACTION_ID_START;
}

bool RunningTransactions::CancelTransaction(transaction_t id, const string &message) {
	// Its release can destroy the connection, whose rollback takes `lock`.
	shared_ptr<ClientContext> context;
	unique_lock<mutex> guard(lock);
	auto entry = records.find(id);
	if (entry != records.end() && entry->second.transaction) {
		context = entry->second.transaction->context.lock();
	}
	if (!context) {
		return false;
	}
	auto cancellation = entry->second.cancellation;
	auto is_first = cancellation->CancelTransaction(*context, message);
	guard.unlock();
	cancellation->TryRollBack(*context);
	return is_first;
}

std::set<transaction_t> RunningTransactions::RecordAlterWait(DuckTransaction &transaction) {
	std::set<transaction_t> ids;
	lock_guard<mutex> guard(lock);
	for (auto &[id, record] : records) {
		record.has_alter_wait |= record.transaction == &transaction;
		if (record.has_alter_wait) {
			ids.insert(id);
		}
	}
	return ids;
}

Blocker RunningTransactions::DescribeBlocker(const Record &record) const {
	Blocker blocker {};
	blocker.is_read_only = record.is_read_only;
	blocker.is_ending = !record.transaction;
	if (blocker.is_ending) {
		return blocker;
	}
	// A thread holds this lock while it executes a statement, or fetches a result.
	auto awaited = record.activity->awaited_transactions.load();
	if (!awaited || awaited == this) {
		if (unique_lock<mutex> context_guard {GetContextLock(record.context), std::try_to_lock}) {
			blocker.has_open_result = record.context.transaction.IsAutoCommit();
			blocker.is_between_statements = !blocker.has_open_result;
		} else {
			record.activity->active_at = Clock::now();
		}
	}
	blocker.connection_id = record.context.GetConnectionId();
	blocker.age_microseconds = CountMicrosecondsSince(record.started_at);
	blocker.idle_microseconds = CountMicrosecondsSince(record.activity->active_at);
	auto idle_since = Timestamp::GetCurrentTimestamp().value - NumericCast<int64_t>(blocker.idle_microseconds);
	blocker.idle_since = Timestamp::ToString(timestamp_t(idle_since - idle_since % Interval::MICROS_PER_SEC));
	return blocker;
}

} // namespace pailfs
