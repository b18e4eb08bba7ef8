// Lets DuckDB's `index_key` accept a reader's index, whose type is ART only once its stored index has been built.
#pragma once

#include "common.hpp"

namespace pailfs {

// Makes the binding of `index_key` in `instance` build the stored indexes of its table.
void WrapIndexKeyBinding(DatabaseInstance &instance);

} // namespace pailfs
