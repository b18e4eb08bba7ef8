// Prepares a transaction for its first ALTER.
//
// From an ALTER's execution to its commit, every other change of the table fails. That commit needs a checkpoint, which
// can wait for a long query. So the ALTER waits for such queries before it executes, while the table is still writable.
//
// DuckDB fills a new column by an UPDATE if its default is no constant, and misses the rows that were committed after
// the transaction's snapshot. An autocommit ALTER has read nothing, so it gets a new snapshot. Any other one fails.
//
// Reproduction: journal/duckdb-faults/added_column_misses_concurrent_row.py
#pragma once

#include "common.hpp"
#include "duckdb/parser/parsed_data/alter_info.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Whether `alter` should wait for the blockers of a checkpoint before it executes.
bool ShouldWaitForBlockers(DuckTransaction &transaction, const AlterInfo &alter);

// Whether the checkpoint of `alter`, the current statement, will destroy values that older snapshots can read.
bool IsDestructiveAlter(ClientContext &context, const AlterInfo &alter);

// Throws if the generated UPDATE would miss a row. No commit may be in progress.
void PrepareSnapshot(ClientContext &context, DuckTransaction &transaction, const AlterInfo &alter);

} // namespace pailfs
