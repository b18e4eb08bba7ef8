// Describes the rows that a result depends on, in the terms of the change log.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "pailfs-extension/src/reuse/results/bridge.rs.h"

namespace pailfs {

// Adds each table scan of the bound `plan` to `draft`.
void AddScanDependencies(ClientContext &context, LogicalOperator &plan, ResultDraft &draft);

} // namespace pailfs
