// Keeps a parent's list of foreign keys equal to those of its children.
//
// DuckDB stores each foreign key in both tables, and finds the child by its name. A cascading DROP of the child leaves
// the parent's end, and so does a RENAME on stock DuckDB. A DELETE from the parent then fails, or checks another table.
//
// Reproduction: journal/duckdb-faults/rename_detaches_foreign_key.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// Returns an operator that replaces `change` if that is a DROP with CASCADE, and otherwise `change`. It also
// discards the uncommitted rows of the dropped tables.
PhysicalOperator &ReplaceDrop(PhysicalPlanGenerator &planner, PhysicalOperator &change);

// Derives the parents' ends from the children in `database`, which has been loaded and is not in use yet. Returns
// whether that has changed a parent, which no replay would repeat. Adds a tag `pailfs_detached_child PATH` to
// `database` for each child that its parent has known by another name, and a tag `pailfs_renamed_child OID` for each
// child that has ever been renamed, if an end of its parent names no child. Each renamed child also gets a tag
// `pailfs_first_name OID`, whose value is the name at its creation. A mount's recovery reads those.
bool RepairForeignKeys(AttachedDatabase &database);

} // namespace pailfs
