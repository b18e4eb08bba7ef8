#include "adapter/connection_state.hpp"

#include "adapter/default_database.hpp"
#include "adapter/query_reads.hpp"
#include "common/background_references.hpp"
#include "common/cancellation.hpp"
#include "common/live_contexts.hpp"
#include "duckdb/main/connection_manager.hpp"
#include "duckdb/planner/extension_callback.hpp"
#include "workarounds/attach_lock.hpp"
#include "workarounds/replay_isolation.hpp"

namespace pailfs {
namespace {

void RegisterStates(ClientContext &context) {
	ConnectionState::Get(context);
	RegisterAttachLock(context);
	RegisterCancellationState(context);
	RegisterDefaultDatabase(context);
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

void RegisterConnectionCallback(DatabaseInstance &instance) {
	ExtensionCallback::Register(instance.config, make_shared_ptr<ConnectionCallback>());
	for (auto &context : ConnectionManager::Get(instance).GetConnectionList()) {
		RegisterStates(*context);
	}
}

} // namespace pailfs
