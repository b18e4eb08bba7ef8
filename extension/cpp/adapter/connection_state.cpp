#include "adapter/connection_state.hpp"

#include "adapter/default_database.hpp"
#include "adapter/process_exit.hpp"
#include "adapter/query_reads.hpp"
#include "common/background_references.hpp"
#include "common/cancellation.hpp"
#include "common/live_contexts.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/extension_callback.hpp"
#include "patches/attach_lock.hpp"
#include "patches/failed_commits.hpp"
#include "replay/replay_isolation.hpp"

namespace pailfs {
namespace {

void RegisterStates(ClientContext &context) {
	ConnectionState::Get(context);
	RegisterAttachLock(context);
	RegisterCancellationState(context);
	RegisterDefaultDatabase(context);
	RegisterExitGuard(context);
	RegisterFailedCommitState(context);
	RegisterLiveContext(context);
	RegisterQueryReads(context);
	RegisterInvalidationObserver(context);
}

class ConnectionCallback : public ExtensionCallback {
public:
	void OnConnectionOpened(ClientContext &context) override {
		RegisterStates(context);
		RegisterBackgroundConnection(context);
	}
};

} // namespace

ConnectionState &ConnectionState::Get(ClientContext &context) {
	return *context.registered_state->GetOrCreate<ConnectionState>("pailfs");
}

void ConnectionState::CheckHoldIsNotReplaced(AttachedDatabase &database) {
	lock_guard<mutex> guard(lock);
	for (auto &[oid, entry] : holds) {
		if (oid == database.oid) {
			entry.database_name = database.GetName();
		} else if (entry.hold && entry.IsReplacedBy(oid, database)) {
			throw InvalidInputException("pailfs: this connection holds a version of an earlier attachment of %s; "
			                            "call pailfs_release_snapshot",
			                            database.GetName());
		}
	}
}

bool ConnectionState::NamedHold::IsReplacedBy(idx_t oid, AttachedDatabase &database) const {
	if (oid == database.oid || database_name != database.GetName()) {
		return false;
	}
	auto attachments = DatabaseManager::Get(database.GetDatabase()).GetDatabases();
	return std::none_of(attachments.begin(), attachments.end(), [&](auto &other) { return other->oid == oid; });
}

void RegisterConnectionCallback(DatabaseInstance &instance) {
	ExtensionCallback::Register(instance.config, make_shared_ptr<ConnectionCallback>());
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		RegisterStates(*context);
	}
}

} // namespace pailfs
