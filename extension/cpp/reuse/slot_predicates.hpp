// Hides the values of slots from DuckDB's optimizer, so that its plan is correct for all values.
//
// A comparison of a table's column with slots becomes an opaque function of that column. The optimizer can only move
// such a call, and pushes it into the scan. Each execution then replaces it by the comparison with its own values.
#pragma once

#include "common.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "duckdb/planner/table_filter_set.hpp"

namespace pailfs {

// The column statistics of a scan, by the position of the column.
using ScanStatistics = std::map<ProjectionIndex, unique_ptr<BaseStatistics>>;

// Whether `table` has more than one row group.
bool IsLargeTable(TableCatalogEntry &table);

class SlotPredicates {
public:
	// Rewrites the bound `plan`.
	SlotPredicates(ClientContext &context, LogicalOperator &plan, idx_t slot_count);

	// Makes the optimizer estimate an opaque call as its comparison. Returns whether this build of the extension plans
	// with the host's optimizer.
	static bool RegisterEstimates(DatabaseInstance &instance);

	bool IsEmpty() const {
		return predicates.empty();
	}
	// Whether the plan is independent of each slot's value. The others' values belong into its key.
	const vector<bool> &GetVariableFlags() const {
		return is_variable;
	}
	// Whether `filter_sets` have all calls that still exist, and the optimizer has evaluated none.
	bool AreOnlyIn(const vector<reference<const TableFilterSet>> &filter_sets) const;
	// Returns a hash of the values that select a tenant or a row.
	hash_t HashKeys(const vector<Value> &values) const;

	// Returns `filters` with the comparisons for `values`. As DuckDB's optimizer does, it omits those that `statistics`
	// prove true. Returns null if they prove one false, or if a value cannot be cast.
	static unique_ptr<TableFilterSet> FillFilters(ClientContext &context, const TableFilterSet &filters,
	                                              const ScanStatistics &statistics, const vector<Value> &values);

	struct Predicate;

private:
	class Rewriter;

	vector<std::shared_ptr<Predicate>> predicates;
	vector<bool> is_variable;
};

} // namespace pailfs
