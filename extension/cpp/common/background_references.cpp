#include "common/background_references.hpp"

#include "common/instance_state.hpp"
#include "duckdb/logging/logger.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <optional>

namespace pailfs {
namespace {

// Must not outlive the reference that it counts.
struct CountedReference : ClientContextState {
	explicit CountedReference(const shared_ptr<DatabaseInstance> &instance)
	    : instance(instance), state(InstanceState::Get(*instance)) {
		lock_guard<mutex> guard(state.background_lock);
		state.background_reference_count++;
	}
	CountedReference(const CountedReference &) = delete;
	~CountedReference() override {
		lock_guard<mutex> guard(state.background_lock);
		state.background_reference_count--;
	}

	weak_ptr<DatabaseInstance> instance;
	InstanceState &state;
};

thread_local std::optional<CountedReference> thread_reference;

} // namespace

void BeginBackgroundWork(const shared_ptr<DatabaseInstance> &instance) {
	thread_reference.emplace(instance);
}

void EndBackgroundWork() {
	thread_reference.reset();
}

void RegisterBackgroundConnection(ClientContext &context) {
	if (thread_reference) {
		context.registered_state->GetOrCreate<CountedReference>("pailfs_background_reference", context.db);
	}
}

bool IsBackgroundWork() {
	return thread_reference.has_value();
}

bool IsBackgroundWorkAbandoned() {
	if (!thread_reference) {
		return false;
	}
	auto &state = thread_reference->state;
	lock_guard<mutex> guard(state.background_lock);
	return NumericCast<idx_t>(thread_reference->instance.use_count()) == state.background_reference_count;
}

void LogWarningUnlessAbandoned(DatabaseInstance &instance, const string &message) {
	if (!IsBackgroundWorkAbandoned()) {
		DUCKDB_LOG_WARNING(instance, "%s", message);
	}
}

} // namespace pailfs
