// Makes the RENAME TO of a table also rename it in the foreign keys of its parents, and in those to itself.
//
// DuckDB finds the child of a foreign key by the name that it was created with. After a RENAME TO, a DELETE from the
// parent fails, or checks whichever table has that name: it then leaves orphans, or invalidates the instance.
//
// Reproduction: journal/duckdb-faults/rename_detaches_foreign_key.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/parser/constraints/foreign_key_constraint.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"

namespace pailfs {

// Returns an operator that replaces `change` if that renames a table, and otherwise `change`.
PhysicalOperator &ReplaceTableRename(PhysicalPlanGenerator &planner, PhysicalOperator &change);

// Adds `key` to the constraints of its parent, or deletes from them all keys of the child `child_name`.
void AlterParent(CatalogTransaction transaction, SchemaCatalogEntry &schema, const ForeignKeyConstraint &key,
                 const Identifier &child_name, AlterForeignKeyType type);

// Makes `key`, which no other transaction may see, reference the current name of its own `table`.
void RenameSelfReference(TableCatalogEntry &table, ForeignKeyConstraint &key);

} // namespace pailfs
