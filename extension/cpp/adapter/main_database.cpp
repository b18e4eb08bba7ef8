#include "adapter/main_database.hpp"

#include <mutex>
#include <pthread.h>

namespace pailfs {
namespace {

// Held across a fork, so that the child finds `cached_instances` consistent.
mutex cached_instances_lock;
vector<weak_ptr<DatabaseInstance>> cached_instances;

void DropCacheEntriesInChild() {
	for (auto &cached_instance : cached_instances) {
		if (auto instance = cached_instance.lock()) {
			instance->config.db_cache_entry.reset();
		}
	}
	cached_instances.clear();
	cached_instances_lock.unlock();
}

} // namespace

void ExcludeFromCacheAfterFork(DatabaseInstance &instance) {
	static std::once_flag registration;
	std::call_once(registration, [] {
		pthread_atfork([] { cached_instances_lock.lock(); }, [] { cached_instances_lock.unlock(); },
		               DropCacheEntriesInChild);
	});
	lock_guard<mutex> guard(cached_instances_lock);
	auto is_expired = [](const weak_ptr<DatabaseInstance> &entry) { return entry.expired(); };
	cached_instances.erase(std::remove_if(cached_instances.begin(), cached_instances.end(), is_expired),
	                       cached_instances.end());
	cached_instances.emplace_back(instance.shared_from_this());
}

} // namespace pailfs
