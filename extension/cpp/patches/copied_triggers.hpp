// Keeps a volume's triggers in an EXPORT DATABASE, and in a COPY FROM DATABASE from or to a volume. DuckDB omits them.
//
// An export's `load.sql` may have only COPY statements, which would fire a trigger of `schema.sql`. So the triggers are
// in a third file, `triggers.sql`, which an IMPORT DATABASE runs last if this extension is loaded.
//
// Reproduction: journal/duckdb-faults/copy_omits_triggers.py
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterTriggerCopies(DatabaseInstance &instance);

} // namespace pailfs
