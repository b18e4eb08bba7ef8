// The paths under which DuckDB opens the files of replicas and writers. adapter/file_system.hpp serves them.
#pragma once

#include "common/instance_state.hpp"

namespace pailfs {

// A path is this prefix, a directory's id, and a WAL's suffix. No text of the user is part of it.
constexpr const char *PATH_PREFIX = "pailfs-file://databases/";

// The directory that a path names, and the suffix of the file in it.
struct Location {
	std::shared_ptr<rust::Box<Directory>> directory;
	string suffix;
};

// Throws if `path` names no registered directory.
Location ResolvePath(DirectoryRegistry &registry, const string &path);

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

// Whether `database` is a replica or a writer.
bool HasPailfsStorage(AttachedDatabase &database);

// Returns the files of a replica or a writer.
std::shared_ptr<rust::Box<Directory>> GetDirectory(AttachedDatabase &database);

} // namespace pailfs
