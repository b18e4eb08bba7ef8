// Ends another connection's transaction, which has prevented a checkpoint until the WAL reached its limit.
//
// Invariant: from its cancellation to its client's ROLLBACK, the transaction starts no statement and no commit
// successfully. So the client never reads a second snapshot, and never saves a part of its changes.
//
// Reproduction: journal/duckdb-faults/unfetched_result_blocks_checkpoint.py
#pragma once

#include "common.hpp"
#include "common/cancellation_state.hpp"

namespace pailfs {

// The cancellation of a connection's current transaction.
class TransactionCancellation : public CancellationState {
public:
	static shared_ptr<TransactionCancellation> Get(ClientContext &context);
	static void ThrowIfCancelled(ClientContext &context);

	// Interrupts the running statement, and fails later ones with `message`. The caller must keep the transaction from
	// ending meanwhile. Returns false if it has been cancelled before.
	bool CancelTransaction(ClientContext &context, const string &message);
	// Rolls a cancelled transaction back on the calling thread, unless its connection is executing. An empty one
	// replaces it until the client ends it.
	void TryRollBack(ClientContext &context);

	void StatementBegin(ClientContext &context) override;
	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> statement_error) override;
	void TransactionCommit(MetaTransaction &transaction, ClientContext &context) override;
	void TransactionRollback(MetaTransaction &transaction, ClientContext &context,
	                         optional_ptr<ErrorData> error) override;

private:
	ErrorData GetError() override;
	ErrorData ExchangeError(ErrorData new_error);

	mutex lock;
	ErrorData error;
	// Whether TryRollBack has replaced the transaction.
	atomic<bool> is_replaced {false};
};

} // namespace pailfs
