// The keys by which the change log compares changed rows with filters. See `pailfs_duckdb::changes::Condition`.
#pragma once

#include "common.hpp"

#include <optional>

namespace pailfs {

// Whether values of `type` that compare as equal have equal keys. A default collation breaks that for VARCHAR.
bool HasChangeKeys(const LogicalType &type);

// Whether the keys of `type` also have the order of its values.
bool HasOrderedChangeKeys(const LogicalType &type);

// Returns the key of `value`, which must have the column's type, unless it is NULL or its type has no keys.
std::optional<int64_t> FindChangeKey(const Value &value);

// Writes the keys of the first `count` of `values`, whose type must have keys.
void ComputeChangeKeys(Vector &values, idx_t count, int64_t *keys);

} // namespace pailfs
