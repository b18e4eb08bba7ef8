// The replicas in which a writer opens its own checkpoints. See writer/checkpoint_verifier.hpp.
#pragma once

#include "common.hpp"

namespace pailfs {

// Returns the host of those replicas, for a writer that is being attached with `options`.
std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options);

} // namespace pailfs
