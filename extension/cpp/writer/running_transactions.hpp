// The transactions of a writer's users, and which of them block a checkpoint.
//
// DuckDB has only a lock for this. A finished transaction keeps its key until every older one has ended, so a commit
// that overlapped an UPDATE could never get the lock, although nothing else is running.
//
// Reproduction: journal/duckdb-faults/finished_transaction_blocks_checkpoint.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "pailfs-extension/src/commits/bridge.rs.h"

#include <chrono>
#include <map>
#include <optional>
#include <set>

namespace pailfs {

class ActivityState;
class TransactionCancellation;

class RunningTransactions {
public:
	// Keeps a transaction listed during its commit or rollback, in which DuckDB destroys it.
	class Ending {
	public:
		Ending(RunningTransactions &transactions, DuckTransaction &transaction);
		Ending(const Ending &) = delete;
		~Ending();

		// Whether the transaction has committed.
		bool is_committed = false;

	private:
		RunningTransactions &transactions;
		// Empty if the transaction is not listed.
		std::optional<transaction_t> id;
		connection_t connection_id = 0;
		bool is_read_only = true;
	};

	// Marks a connection as waiting for this writer's blockers. For the instance's other writers it is then idle, so
	// that two connections cannot wait for each other without a timeout.
	class Waiting {
	public:
		Waiting(RunningTransactions &transactions, ClientContext &context);
		Waiting(const Waiting &) = delete;
		~Waiting();

	private:
		shared_ptr<ActivityState> activity;
	};

	explicit RunningTransactions(const CommitGate &gate) : gate(gate) {
	}

	void AddTransaction(ClientContext &context, DuckTransaction &transaction);
	idx_t CountTransactions();
	// Returns the owner of `transaction`, or null if that is not listed. A connection that commits no longer has it.
	optional_ptr<MetaTransaction> FindMetaTransaction(DuckTransaction &transaction);
	// Returns `key`, a key of the checkpoint lock, or an equivalent one. It makes `transaction` a blocker.
	std::shared_ptr<StorageLockKey> ShareStatementKey(DuckTransaction &transaction, unique_ptr<StorageLockKey> key);

	// Returns the transactions outside `ignored_ids` that have a key of the checkpoint lock, or cannot see the commit
	// `destructive_commit`, whose old data the checkpoint would destroy.
	rust::Vec<Blocker> FindBlockers(const std::set<transaction_t> &ignored_ids, transaction_t destructive_commit);

	bool HasCatalogChanges(transaction_t id);
	// Cancels the transaction `id` with `message` unless it is ending, and rolls it back if its connection is idle.
	// Returns whether this call has cancelled it. The caller must not have the commit permit.
	bool CancelTransaction(transaction_t id, const string &message);

	// Records that an ALTER of `transaction` waits for blockers. Returns all such transactions, which must not wait for
	// each other.
	std::set<transaction_t> RecordAlterWait(DuckTransaction &transaction);

private:
	struct Record {
		// Copies the fields below `transaction`, unless it is ending.
		void CopyTransactionState();

		// Valid while `transaction` is set, since a connection ends its transaction before it is destroyed.
		ClientContext &context;
		MetaTransaction &meta_transaction;
		shared_ptr<ActivityState> activity;
		shared_ptr<TransactionCancellation> cancellation;
		std::chrono::steady_clock::time_point started_at;
		// Null once the transaction is ending.
		DuckTransaction *transaction;
		VisibilityBound bound {};
		bool has_checkpoint_key = false;
		bool is_read_only = true;
		bool has_alter_wait = false;
		std::weak_ptr<StorageLockKey> statement_key {};
	};

	Blocker DescribeBlocker(const Record &record) const;

	const CommitGate &gate;
	mutex lock;
	std::map<transaction_t, Record> records;
};

} // namespace pailfs
