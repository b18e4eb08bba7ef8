// Keeps an INSERT with ON CONFLICT from matching a row for which the expression of a unique index is NULL.
//
// Such an index, as on `nullif(email, '')`, replaces a partial one. DuckDB compares its columns instead of its
// expression, and so drops the new row, or overwrites every row with equal columns.
//
// The same happens if equal columns have different keys, as 'a' and 'A' under NOCASE have for `encode(name)`.
//
// Reproduction: journal/duckdb-faults/upsert_ignores_index_expression.py
// Reproduction: journal/duckdb-faults/upsert_ignores_null_key.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "duckdb/planner/operator/logical_merge_into.hpp"

namespace pailfs {

// Returns the value of each physical column in a row that `merge`, which DuckDB has generated for an INSERT, inserts.
const vector<unique_ptr<Expression>> &GetInsertedValues(LogicalMergeInto &merge);

// Returns an expression over the input of `merge`. It is true if a unique index on exactly `columns` has a key for the
// inserted row, and otherwise NULL. Returns null if such an index has no expression.
unique_ptr<Expression> CreateKeyPresence(LogicalMergeInto &merge, const unordered_set<column_t> &columns);

// The same over the source of the join below `merge`, for the key that `comparison` compares. Precedes the optimizer.
unique_ptr<Expression> CreateSourceKeyPresence(LogicalMergeInto &merge, const Expression &comparison);

// Makes `join` and `distinct`, which DuckDB has generated for the only key that `merge` compares, ignore NULL keys.
void IgnoreNullKeys(ClientContext &context, LogicalMergeInto &merge, LogicalComparisonJoin &join,
                    LogicalDistinct &distinct);

// The parts of the key of each unique index on one set of columns. Empty if equal columns imply an equal key.
using IndexKeys = vector<vector<unique_ptr<Expression>>>;

// Returns the inserted row's keys in the indexes on exactly `columns`, as expressions over the input of `merge`.
IndexKeys CreateInsertedKeys(ClientContext &context, LogicalMergeInto &merge, const unordered_set<column_t> &columns);

struct KeyEquality {
	// Expressions over the source of the join.
	IndexKeys source_keys;
	// True if the stored row has one of these keys. Null if there is none.
	unique_ptr<Expression> condition;
};

// Returns what a conflict requires besides `comparison`, which compares the columns of one key. Precedes the optimizer.
KeyEquality CreateKeyEquality(ClientContext &context, LogicalMergeInto &merge, const Expression &comparison);

// Makes `join` and `distinct` also compare the index's keys. Must follow IgnoreNullKeys.
void CompareIndexKeys(ClientContext &context, LogicalMergeInto &merge, LogicalComparisonJoin &join,
                      LogicalDistinct &distinct);

} // namespace pailfs
