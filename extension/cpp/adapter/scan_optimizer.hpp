// Applies the workarounds and the tuning to each planned scan of a replica's or a writer's table.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterScanOptimizer(DatabaseInstance &instance);

} // namespace pailfs
