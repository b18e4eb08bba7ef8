#include "common/volume_files.hpp"

#include "common/revocation.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/common/random_engine.hpp"
#include "duckdb/storage/storage_manager.hpp"

#include <charconv>

namespace pailfs {

Location ResolvePath(DirectoryRegistry &registry, const string &path) {
	idx_t id = 0;
	auto parsed = std::from_chars(path.data() + strlen(PATH_PREFIX), path.data() + path.size(), id);
	lock_guard<mutex> guard(registry.lock);
	auto entry = registry.directories.find(id);
	if (entry == registry.directories.end()) {
		ThrowError(ErrorKind::InvalidArgument, "\"%s\" is not a file of an attached database", path);
	}
	return {entry->second, parsed.ptr};
}

DirectoryRegistration::DirectoryRegistration(DatabaseInstance &instance, rust::Box<Directory> directory)
    : registry(InstanceState::Get(instance).registry) {
	lock_guard<mutex> guard(registry->lock);
	// SQL can open any path with the prefix, so the id must not be predictable.
	id = RandomEngine().NextRandomInteger64();
	registry->directories[id] = std::make_shared<rust::Box<Directory>>(std::move(directory));
}

DirectoryRegistration::~DirectoryRegistration() {
	unique_lock<mutex> guard(registry->lock);
	auto entry = registry->directories.extract(id);
	// Destroying the directory waits for the daemon.
	guard.unlock();
}

string DirectoryRegistration::GetPath() const {
	return PATH_PREFIX + std::to_string(id);
}

bool HasPailfsStorage(AttachedDatabase &database) {
	return database.HasStorageManager() &&
	       StringUtil::StartsWith(database.GetStorageManager().GetDBPath(), PATH_PREFIX);
}

std::shared_ptr<rust::Box<Directory>> GetDirectory(AttachedDatabase &database) {
	// A revoked replica loses its directory while its query can still be running.
	if (auto replica = dynamic_cast<RevocableCatalog *>(&database.GetCatalog())) {
		replica->revocation->ThrowIfRevoked();
	}
	auto &registry = *InstanceState::Get(database.GetDatabase()).registry;
	return ResolvePath(registry, database.GetStorageManager().GetDBPath()).directory;
}

} // namespace pailfs
