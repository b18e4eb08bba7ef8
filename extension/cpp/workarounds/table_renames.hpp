// Makes the RENAME TO of a table also rename it in the foreign keys of its parents, and in those to itself.
//
// DuckDB finds the child of a foreign key by the name that it was created with. After a RENAME TO, a DELETE from the
// parent fails, or checks whichever table has that name: it then leaves orphans, or invalidates the instance.
//
// Reproduction: journal/duckdb-faults/rename_detaches_foreign_key.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// Returns an operator that replaces `change` if that renames a table, and otherwise `change`.
PhysicalOperator &ReplaceTableRename(PhysicalPlanGenerator &planner, PhysicalOperator &change);

} // namespace pailfs
