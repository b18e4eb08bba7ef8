#include "adapter/inherited_instances.hpp"

#include "common/live_contexts.hpp"
#include "private_members.hpp"

#include <array>
#include <cstring>
#include <memory>
#include <mutex>
#include <pthread.h>
#include <set>

namespace pailfs {
namespace {

struct Registration {
	weak_ptr<DatabaseInstance> instance;
	// Identifies the instance without a reference that could be its last.
	DatabaseInstance *address;
	bool should_reopen;
	// A child sets this, and never releases it.
	shared_ptr<DatabaseInstance> inherited_instance;
};

// Held across a fork, so that the child finds `registrations` consistent.
mutex registrations_lock;
// Never destroyed. See process_exit.cpp.
vector<Registration> registrations;

// Also never destroyed.
vector<pair<shared_ptr<ClientContext>, unique_ptr<ActiveQueryContext>>> inherited_queries;

// The close of a result would wait for its query's tasks. Without that query, the result counts as cancelled.
void AbandonQueries(DatabaseInstance &instance) {
	for (auto &context : ListLiveContexts(instance)) {
		if (auto &query = GetActiveQuery(*context)) {
			inherited_queries.emplace_back(context, std::move(query));
			if (context->transaction.HasActiveTransaction()) {
				// ValidChecker::Invalidate takes a lock, which another thread can have held at the fork.
				GetInvalidationFlag(ValidChecker::Get(context->ActiveTransaction())) = true;
			}
		}
	}
}

// libstdc++ guards the atomic operations on every `shared_ptr` with 16 process-wide mutexes, which it selects by a hash
// of the address. This has the bytes of a lock guard for each of them. Never destroyed.
std::set<std::array<char, sizeof(std::_Sp_locker)>> pointer_lock_guards;

void CollectPointerLockGuards() {
	static const char addresses[1024] = {};
	for (auto &address : addresses) {
		std::array<char, sizeof(std::_Sp_locker)> bytes {};
		{
			std::_Sp_locker guard(&address);
			std::memcpy(bytes.data(), static_cast<const void *>(&guard), bytes.size());
		}
		pointer_lock_guards.insert(bytes);
	}
}

// A thread of the parent can have held one at the fork. glibc allows unlocking a default mutex that is not locked.
// Holding them across the fork would deadlock in a process that has loaded two copies of the extension.
void ReleasePointerLocksInChild() {
	for (auto bytes : pointer_lock_guards) {
		std::destroy_at(reinterpret_cast<std::_Sp_locker *>(bytes.data()));
	}
}

void RetainInstancesInChild() {
	ReleasePointerLocksInChild();
	for (auto &registration : registrations) {
		registration.inherited_instance = registration.instance.lock();
		if (!registration.inherited_instance) {
			continue;
		}
		AbandonQueries(*registration.inherited_instance);
		if (registration.should_reopen) {
			registration.inherited_instance->config.db_cache_entry.reset();
		}
	}
	registrations_lock.unlock();
}

} // namespace

void RegisterForFork(DatabaseInstance &instance, bool should_reopen) {
	static std::once_flag registration;
	std::call_once(registration, [] {
		CollectPointerLockGuards();
		pthread_atfork([] { registrations_lock.lock(); }, [] { registrations_lock.unlock(); }, RetainInstancesInChild);
	});
	lock_guard<mutex> guard(registrations_lock);
	auto is_expired = [](const Registration &entry) { return entry.instance.expired(); };
	registrations.erase(std::remove_if(registrations.begin(), registrations.end(), is_expired), registrations.end());
	auto is_same = [&](const Registration &entry) { return entry.address == &instance; };
	if (std::none_of(registrations.begin(), registrations.end(), is_same)) {
		registrations.push_back({instance.shared_from_this(), &instance, should_reopen, nullptr});
	}
}

} // namespace pailfs
