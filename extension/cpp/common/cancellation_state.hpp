// The part of a transaction's cancellation that a COMMIT needs. `TransactionCancellation` implements it.
#pragma once

#include "common.hpp"
#include "duckdb/main/client_context_state.hpp"

namespace pailfs {

class CancellationState : public ClientContextState {
public:
	// Returns the error of the transaction of `context`, which is empty unless that has been cancelled.
	static ErrorData FindError(ClientContext &context) {
		auto state = context.registered_state->Get<CancellationState>(STATE_NAME);
		return state ? state->GetError() : ErrorData();
	}

protected:
	static constexpr const char *STATE_NAME = "pailfs_transaction_cancellation";

	virtual ErrorData GetError() = 0;
};

} // namespace pailfs
