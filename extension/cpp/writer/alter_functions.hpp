// Lets queries run during an ALTER that calls a function of the host program.
//
// An ALTER pauses new transactions, see alter_preparation.hpp. Such a function can wait for a query on another thread,
// which the pause would block for ever. Other transactions still wait, since they could only conflict with the ALTER.
//
// Reproduction: journal/duckdb-faults/added_column_misses_concurrent_row.py
#pragma once

#include "common.hpp"
#include "duckdb/parser/parsed_data/alter_info.hpp"

namespace pailfs {

// Whether `alter`, the current statement of `context`, computes values by a function that the host has registered.
bool HasHostFunction(ClientContext &context, const AlterInfo &alter);

// Whether the transaction that `context` is starting belongs to one SELECT, or only binds a relation.
bool IsAutocommitQuery(ClientContext &context);

} // namespace pailfs
