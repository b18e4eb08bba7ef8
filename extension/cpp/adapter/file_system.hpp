// The file system through which DuckDB reaches the files of replicas and writers.
#pragma once

#include "common/instance_state.hpp"

namespace pailfs {

void RegisterFileSystem(DatabaseInstance &instance, InstanceState &state);

// Adds the paths of replicas and writers to `allowed_directories`.
void AllowVolumeFiles(DatabaseInstance &instance);

} // namespace pailfs
