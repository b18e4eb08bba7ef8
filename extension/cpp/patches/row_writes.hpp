// An operator between each INSERT, UPDATE or action of a MERGE and its input. One statement can have several of those,
// through CTEs and triggers, so a hook for each statement would not suffice.
//
// - It applies append_mode.hpp, omitted_updates.hpp and generated_columns.hpp to what is about to be written.
// - It passes only the first match of a row. DuckDB would select a match for each column and each action separately.
// - It ends a chunk at a row group's end if the replaced rows are returned. DuckDB would return only the chunk's rest.
//
// Reproduction: journal/duckdb-faults/update_mixes_matches.py
// Reproduction: journal/duckdb-faults/update_omits_returned_rows.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"

namespace pailfs {

// Inserts that operator below `sink`, which is an INSERT, an UPDATE or a MERGE of `table`. Returns the new plan.
PhysicalOperator &AddWritePreparation(ClientContext &context, PhysicalPlanGenerator &planner, PhysicalOperator &sink,
                                      DataTable &table);

} // namespace pailfs
