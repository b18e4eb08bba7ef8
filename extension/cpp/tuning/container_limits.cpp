#include "tuning/container_limits.hpp"

#include "duckdb/common/local_file_system.hpp"
#include "duckdb/main/settings.hpp"

namespace pailfs {

void FitIntoContainer(DatabaseInstance &instance) {
	auto &config = instance.config;
	auto limits = find_resource_limits();
	// `disabled_filesystems` can name the instance's own.
	LocalFileSystem file_system;
	auto default_bytes = DBConfig::GetSystemAvailableMemory(file_system) * 8 / 10;
	if (config.options.maximum_memory != default_bytes || limits.memory_bytes >= default_bytes) {
		return;
	}
	MaxMemorySetting::SetGlobal(&instance, config, Value(to_string(limits.memory_bytes) + "B"));
	auto thread_count = config.options.maximum_threads;
	if (thread_count == DBConfig::GetSystemMaxThreads(file_system) && limits.thread_count < thread_count) {
		ThreadsSetting::SetGlobal(&instance, config, Value::UBIGINT(limits.thread_count));
	}
}

} // namespace pailfs
