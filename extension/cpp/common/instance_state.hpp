// The part of the extension's state in one DuckDB instance that the lower directories use.
#pragma once

#include "common.hpp"
#include "duckdb/storage/storage_extension.hpp"

#include <map>

namespace pailfs {

// The database files that the extension's file system shows, by id.
struct DirectoryRegistry {
	mutex lock;
	std::map<idx_t, std::shared_ptr<rust::Box<Directory>>> directories;
};

struct InstanceState : StorageExtensionInfo {
	static InstanceState &Get(DatabaseInstance &instance) {
		return static_cast<InstanceState &>(*StorageExtension::Find(instance.config, "pailfs")->storage_info);
	}

	std::shared_ptr<DirectoryRegistry> registry = std::make_shared<DirectoryRegistry>();
	mutex lock;
	// Held by a connection from the check of a name or a URL to the end of its ATTACH.
	std::map<string, std::weak_ptr<ClientContext *>> attach_tokens;
	// The number of existing InvalidationMasks, and of the invalidations that they have withdrawn.
	idx_t mask_count = 0;
	atomic<idx_t> withdrawal_count {0};
	// Whether the instance is invalidated for a reason other than a masked commit.
	bool is_invalidated_by_host = false;
	// See background_references.hpp.
	mutex background_lock;
	idx_t background_reference_count = 0;
};

} // namespace pailfs
