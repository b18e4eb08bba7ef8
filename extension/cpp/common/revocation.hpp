// Fails the transactions of a replica that the reader has revoked at its replica limit.
#pragma once

#include "common.hpp"

namespace pailfs {

// Whether one replica has been revoked, and why.
class Revocation {
public:
	bool IsSet() const {
		return is_revoked;
	}
	// Throws the error that `RevokeTransactions` was given, if it has been called.
	void ThrowIfRevoked() const;
	// From now on, the running and later queries on `replica` fail with `message`. Idle transactions
	// without changes are rolled back at once, so that they do not keep the replica's memory.
	void RevokeTransactions(AttachedDatabase &replica, const string &message);

private:
	// Written before `is_revoked` is set.
	string error_message;
	atomic<bool> is_revoked {false};
};

// A base class of a replica's catalog.
struct RevocableCatalog {
	std::shared_ptr<Revocation> revocation = std::make_shared<Revocation>();
};

// Makes the tasks of the context's transaction check `revocation`. Fails if that transaction has been revoked.
void ObserveRevocation(ClientContext &context, std::shared_ptr<Revocation> revocation);

} // namespace pailfs
