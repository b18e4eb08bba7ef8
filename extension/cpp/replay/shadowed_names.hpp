// Refuses a commit whose macro, type, column or table would shadow a name that an index uses. Each process resolves an
// index's names again, and would compute other keys than the stored ones.
//
// Reproduction: journal/duckdb-faults/added_column_changes_index_keys.py
// Reproduction: journal/duckdb-faults/later_macro_changes_index_keys.py
#pragma once

#include "replay/index_session.hpp"

namespace pailfs {

// Returns an error if, once `committer` has committed, a name that an index uses would have another meaning.
// No other transaction may commit meanwhile.
ErrorData FindShadowedIndex(IndexSession &session, DuckTransaction &committer);

} // namespace pailfs
