// Omits the steps of DuckDB's planner that cannot change a reader's statement.
//
// - Before it binds any statement, DuckDB constructs an optimizer with forty rules, which only a remote catalog needs.
// - It runs fifty optimizer passes on `SET VARIABLE name = constant`.
//
// This needs RedirectHostCalls, so it has no effect in a statically linked host.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterPlanningShortcuts(DatabaseInstance &instance);

} // namespace pailfs
