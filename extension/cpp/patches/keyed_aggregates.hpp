// Runs an aggregate that compares the stored bytes of intervals or VARIANTs on their comparison keys instead.
//
// The result has values of the input, since a key would turn 30 days into a month. Only `approx_top_k` of very
// many distinct intervals can return a key.
//
// Reproduction: journal/duckdb-faults/functions_compare_interval_fields.py
#pragma once

#include "common.hpp"

namespace pailfs {

// `KEYED_AGGREGATE(x, 'name', arguments...)` is the corrected `name(x, arguments...)`. That aggregate must return a
// value of `x`, a list of them, a map whose keys they are, or a statistic of their frequencies.
constexpr auto KEYED_AGGREGATE = "__internal_pailfs_keyed_aggregate";

// Binds a call of the system catalog's aggregate `name`.
unique_ptr<BoundAggregateExpression> BindAggregate(ClientContext &context, const Identifier &name,
                                                   vector<unique_ptr<Expression>> arguments);

// A copied plan finds the aggregate by its name.
void RegisterKeyedAggregate(DatabaseInstance &instance);

} // namespace pailfs
