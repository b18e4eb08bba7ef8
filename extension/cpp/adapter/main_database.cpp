#include "adapter/main_database.hpp"

#include "duckdb/storage/buffer_manager.hpp"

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

void SetDefaultSpillPath(DatabaseInstance &instance, const string &path) {
	auto &options = instance.config.options;
	// After the main database's attach, only `RESET temp_directory` reads this.
	options.database_path = path;
	if (StringUtil::Contains(options.temporary_directory, "pailfs:")) {
		instance.config.SetDefaultTempDirectory();
		instance.GetBufferManager().SetTemporaryDirectory(options.temporary_directory);
	}
}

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
