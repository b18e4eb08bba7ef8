// Answers the binding of `FROM system.main.pailfs_bind_snapshot(constants)` without DuckDB's planner.
//
// The Python package binds that statement once for each request, and never executes it. This needs RedirectHostCalls.
// Without it, the table function gives the same answer. See journal/fixed-cost-of-a-request.md.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterSnapshotBinding(DatabaseInstance &instance);

} // namespace pailfs
