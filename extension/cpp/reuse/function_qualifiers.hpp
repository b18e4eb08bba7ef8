// Finds the `name` of each call `name.function()`. It is a database if one is attached, and otherwise a schema or a
// column.
#pragma once

#include "common.hpp"

namespace pailfs {

// Adds the qualifiers in `query` to `qualifiers`. Throws for a node that DuckDB cannot enumerate.
void CollectFunctionQualifiers(const QueryNode &query, identifier_set_t &qualifiers);

// The same for a view's query, a macro's bodies or a table's generated columns.
void CollectFunctionQualifiers(CatalogEntry &entry, identifier_set_t &qualifiers);

} // namespace pailfs
