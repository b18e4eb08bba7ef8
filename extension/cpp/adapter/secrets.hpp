// Finds the secret, from `CREATE SECRET`, whose scope matches a volume.
#pragma once

#include "common.hpp"

namespace pailfs {

// Makes `options` use the best matching secret, if there is one. Throws if pailfs cannot honour it.
void ApplyMatchingSecret(ClientContext &context, Options &options);

} // namespace pailfs
