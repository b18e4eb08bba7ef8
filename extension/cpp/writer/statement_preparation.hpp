// Applies the workarounds that must run between the binding and the execution of a statement on a writer.
//
// Reproduction: journal/duckdb-faults/eviction_loses_sequence_value.py
// Reproduction: journal/duckdb-faults/interrupt_hides_saved_commit.py
// Reproduction: journal/duckdb-faults/new_index_misses_concurrent_rows.py
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterStatementPreparation(DatabaseInstance &instance);

} // namespace pailfs
