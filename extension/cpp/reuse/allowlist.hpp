// Decides what may be reused: expressions and plans whose value depends only on their input rows and on the settings.
//
// A function qualifies if DuckDB or its icu or json extension defines it, and if it reads no clock, random number,
// variable, session state, catalog or statistics. The binder replaces some calls by their value, so a bound plan does
// not show them. That is harmless if the key contains the bound plan. A key of the statement's text also needs
// name_lookups.hpp.
#pragma once

#include "common.hpp"
#include "duckdb/planner/logical_operator.hpp"

namespace pailfs {

// The opaque function of slot_predicates.hpp, whose value depends on the execution.
constexpr const char *SLOT_FUNCTION = "__internal_pailfs_slot";

// Returns the entry `name` of the system catalog's main schema, or null.
optional_ptr<CatalogEntry> FindSystemEntry(ClientContext &context, CatalogType type, const Identifier &name);

// Whether `entry` belongs to DuckDB or its icu or json extension, and no user has added an overload to it.
bool IsBuiltInEntry(CatalogEntry &entry);

// Whether `entry` is a built-in function that can qualify. Its overload must pass IsDeterministicExpression too.
bool IsDeterministicFunction(CatalogEntry &entry);

// A parameter without a value does not qualify, nor does the filter that a join or a top-N sets while it runs.
bool IsDeterministicExpression(ClientContext &context, const Expression &expression);

// Whether every operator and expression of a bound or optimized plan qualifies, and it scans only tables of replicas.
// The caller must put those tables' contents into its key. Optional table filters and `LogicalGet::dynamic_filters` are
// ignored: they do not change the statement's result, but can remove rows from a part of its plan.
bool IsDeterministicPlan(ClientContext &context, LogicalOperator &plan);

// Whether `database` is a reader's replica.
bool IsReplica(AttachedDatabase &database);

} // namespace pailfs
