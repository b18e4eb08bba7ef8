#include "writer/unlocked_syncs.hpp"

#include "private_members.hpp"

namespace pailfs {

UnlockedSyncs::Scope::Scope(UnlockedSyncs &syncs) : syncs(syncs) {
	syncs.event_count++;
	GetTransactionLock(syncs.manager).unlock();
}

UnlockedSyncs::Scope::~Scope() {
	GetTransactionLock(syncs.manager).lock();
	syncs.event_count++;
}

optional_ptr<Transaction> UnlockedSyncs::TryStartTransaction(ClientContext &context) {
	auto initial_count = event_count.load();
	auto &transaction = manager.ReplayManager::StartTransaction(context);
	if (initial_count % 2 == 0 && event_count == initial_count) {
		return transaction;
	}
	manager.ReplayManager::RollbackTransaction(transaction);
	return nullptr;
}

} // namespace pailfs
