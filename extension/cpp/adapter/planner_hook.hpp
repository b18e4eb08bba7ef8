// Applies the workarounds that must run between the binding and the execution of a statement on a writer.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterPlannerHook(DatabaseInstance &instance);

} // namespace pailfs
