// Makes the dependencies that a checkpoint stores equal to those that the writer enforces.
//
// DuckDB keeps them twice. Its dependency manager decides drops, and the order of a checkpoint's entries. Each entry's
// own list is what the next writer gets. An ALTER can change one without the other, so that a checkpoint forgets a
// dependency or an owner, or cannot be loaded. A cycle crashes a checkpoint.
//
// Reproduction: journal/duckdb-faults/checkpoint_cannot_be_loaded.py
// Reproduction: journal/duckdb-faults/checkpoint_forgets_sequence_owner.py
// Reproduction: journal/duckdb-faults/replaced_macro_drops_index.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Gives both lists of each table, view and sequence that `transaction` has changed their union. Precedes its commit.
void MergeDependencies(DuckTransaction &transaction);

// Throws if the commit of `transaction` would make an entry depend on itself. Requires the commit permit.
void CheckDependencyCycles(DuckTransaction &transaction);

// Returns an operator that replaces `change` if that is an OWNED BY, and otherwise `change`. It also creates a version
// of the owner, whose list can then store the ownership.
PhysicalOperator &ReplaceOwnershipChange(PhysicalPlanGenerator &planner, PhysicalOperator &change);

// Restores the stored ownerships of `database`, which has been loaded and is not in use yet. Also makes each index
// block the drop of its macros and types, which a format before v2.0.0 does not store.
void RestoreOwnerships(AttachedDatabase &database);

} // namespace pailfs
