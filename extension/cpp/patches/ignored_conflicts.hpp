// Makes an INSERT OR IGNORE into a table with several unique keys omit only the rows that conflict with a stored one.
//
// DuckDB keeps one source row for each value of each key before it reads the table. The kept row can then conflict on
// another key, so that neither is inserted. Here each row is compared with the table, and then with the accepted rows.
//
// DuckDB also applies `default_collation` to the keys of every ON CONFLICT, although a constraint ignores it. It so
// drops or overwrites rows that do not conflict. Here only a column's own collation applies.
//
// Reproduction: journal/duckdb-faults/insert_or_ignore_drops_valid_row.py
// Reproduction: journal/duckdb-faults/upsert_applies_default_collation.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_merge_into.hpp"

namespace pailfs {

// Registers the hooks that replace DuckDB's deduplication in such a statement, and apply null_keys.hpp.
void RegisterIgnoredConflicts(DatabaseInstance &instance);

// Returns the input of `merge`: `input`, followed by the replacing deduplication if that is such a statement.
PhysicalOperator &AddKeyDeduplication(ClientContext &context, PhysicalPlanGenerator &planner, LogicalMergeInto &merge,
                                      PhysicalOperator &input);

} // namespace pailfs
