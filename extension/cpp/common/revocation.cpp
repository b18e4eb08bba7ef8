#include "common/revocation.hpp"

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

using Revocations = vector<std::shared_ptr<Revocation>>;

// The revocations of the replicas that a connection's transaction has pinned.
class RevocationState : public ClientContextState {
public:
	static RevocationState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<RevocationState>("pailfs_revocation");
	}
	// A running pipeline calls this between batches of chunks. Only a statement that has begun before the revocation
	// fails here, since a ROLLBACK is a task too. A later one fails when it is bound.
	void OnTaskStart(ClientContext &) override {
		lock_guard<mutex> guard(lock);
		for (auto &revocation : revocations) {
			if (!has_begun_after_revocation) {
				revocation->ThrowIfRevoked();
			}
		}
	}
	void StatementBegin(ClientContext &) override {
		lock_guard<mutex> guard(lock);
		has_begun_after_revocation =
		    std::any_of(revocations.begin(), revocations.end(), [](auto &revocation) { return revocation->IsSet(); });
	}
	void TransactionCommit(MetaTransaction &, ClientContext &) override {
		TakeRevocations();
	}
	void TransactionRollback(MetaTransaction &, ClientContext &) override {
		TakeRevocations();
	}
	Revocations TakeRevocations() {
		lock_guard<mutex> guard(lock);
		return std::exchange(revocations, {});
	}

	mutex lock;
	Revocations revocations;
	bool has_begun_after_revocation = false;
};

// Requires the context lock.
bool HasIdleReadOnlyTransaction(ClientContext &context, AttachedDatabase &replica) {
	if (GetActiveQuery(context) || context.transaction.IsAutoCommit() || !context.transaction.HasActiveTransaction()) {
		return false;
	}
	auto &databases = context.ActiveTransaction().OpenedTransactions();
	auto is_replica = [&](AttachedDatabase &database) { return &database == &replica; };
	return !context.ActiveTransaction().ModifiedDatabase() &&
	       std::any_of(databases.begin(), databases.end(), is_replica);
}

} // namespace

void Revocation::ThrowIfRevoked() const {
	if (is_revoked) {
		throw IOException(error_message);
	}
}

void Revocation::RevokeTransactions(AttachedDatabase &replica, const string &message) {
	error_message = message;
	is_revoked = true;
	for (auto &context : ConnectionManager::Get(replica.GetDatabase()).GetConnectionList()) {
		unique_lock<mutex> context_guard(GetContextLock(*context), std::try_to_lock);
		if (!context_guard || !HasIdleReadOnlyTransaction(*context, replica)) {
			continue;
		}
		// An empty, aborted transaction replaces it until the client's ROLLBACK.
		auto &state = RevocationState::Get(*context);
		auto revocations = state.TakeRevocations();
		context->transaction.Rollback(nullptr);
		context->transaction.SetAutoCommit(false);
		ValidChecker::Invalidate(context->ActiveTransaction(), message);
		lock_guard<mutex> guard(state.lock);
		state.revocations = std::move(revocations);
	}
}

void ObserveRevocation(ClientContext &context, std::shared_ptr<Revocation> revocation) {
	auto &state = RevocationState::Get(context);
	lock_guard<mutex> guard(state.lock);
	for (auto &earlier_revocation : state.revocations) {
		earlier_revocation->ThrowIfRevoked();
	}
	state.revocations.push_back(std::move(revocation));
}

} // namespace pailfs
