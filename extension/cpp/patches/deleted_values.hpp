// Lets an ALTER TYPE succeed if its expression fails only for deleted rows, which DuckDB converts too.
//
// Reproduction: journal/duckdb-faults/conversion_fails_on_deleted_row.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// Returns an operator that replaces `change` if that is an ALTER TYPE, and otherwise `change`. No other transaction may
// commit while it executes.
PhysicalOperator &ReplaceTypeChange(PhysicalPlanGenerator &planner, PhysicalOperator &change);

} // namespace pailfs
