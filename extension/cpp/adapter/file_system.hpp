// The file system through which DuckDB reaches the files of replicas and writers.
#pragma once

#include "adapter/instance_state.hpp"

namespace pailfs {

// Makes a database's files visible under a path of their own, until it is destroyed.
class DirectoryRegistration {
public:
	DirectoryRegistration(DatabaseInstance &instance, rust::Box<Directory> directory);
	DirectoryRegistration(const DirectoryRegistration &) = delete;
	~DirectoryRegistration();
	// Returns the path of the database file. Its WALs add their suffixes.
	string GetPath() const;

private:
	std::shared_ptr<DirectoryRegistry> registry;
	idx_t id;
};

void RegisterFileSystem(DatabaseInstance &instance, InstanceState &state);

// Adds the paths of replicas and writers to `allowed_directories`.
void AllowVolumeFiles(DatabaseInstance &instance);

// Whether `database` is a replica or a writer.
bool HasPailfsStorage(AttachedDatabase &database);

// Returns the files of a replica or a writer.
std::shared_ptr<rust::Box<Directory>> GetDirectory(AttachedDatabase &database);

} // namespace pailfs
