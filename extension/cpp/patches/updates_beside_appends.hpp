// Keeps an update in place apart from an append to the same vector.
//
// The update reads a whole vector of old values, without a lock. If an append adds a segment meanwhile, it reads
// outside that segment.
//
// Reproduction: journal/duckdb-faults/update_reads_outside_segment.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/operator/persistent/physical_merge_into.hpp"
#include "duckdb/execution/operator/persistent/physical_update.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// Returns the replacement of `update`, which excludes other transactions' commits from the table's last vector.
PhysicalUpdate &ExcludeCommitAppends(PhysicalPlanGenerator &planner, PhysicalUpdate &update);

// Makes the actions of `merge` run one after another if one can update the transaction's own rows of `table`, to which
// another can append. DuckDB plans a prepared statement that reads a table again for each execution.
void ExcludeLocalAppends(ClientContext &context, PhysicalMergeInto &merge, DataTable &table);

} // namespace pailfs
