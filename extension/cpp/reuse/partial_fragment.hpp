// Finds the part of a plan from an aggregate down to a scan, checks that it can be split by rows, and computes its key.
#pragma once

#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "reuse/partial_query.hpp"

namespace pailfs {

// Returns the operands of a filter's AND, or else the filter itself.
vector<const_reference<Expression>> ListConjuncts(const Expression &filter);

// Whether a top-N sets the bound of `conjunct` during the execution.
bool IsDynamicFilter(const Expression &conjunct);

// Returns the largest estimate of a join's build side with which an aggregate of `table` uses partials.
idx_t GetJoinedRowLimit(TableCatalogEntry &table);

// It changes nothing in the plan.
class PartialFragment {
public:
	// Returns nullopt unless the operators qualify, and the scan's table has zones.
	static std::optional<PartialFragment> FindFragment(ClientContext &context, LogicalAggregate &aggregate);

	// Sets the key, `range_filters` and `columns` of `query`. Throws if an expression cannot be serialized.
	void DescribeQuery(PartialQuery &query);
	// To be called after DescribeQuery.
	bool IsDeterministic(ClientContext &context) const;
	// To be called after DescribeQuery. Whether an expression of the fragment can fail on a row.
	bool CanThrow() const;
	// Returns JoinedInput::bounds for the join `path[index]`.
	vector<JoinBound> ListBounds(idx_t index) const;

	LogicalAggregate &aggregate;
	// From the child of `aggregate` down to the parent of `scan`. A join continues with its probe side.
	vector<reference<LogicalOperator>> path;
	LogicalGet &scan;
	const TableZones &zones;
	// For each group, the expression that DuckDB has added to subtract its minimum, or null. That minimum follows a
	// sliding window, so a partial has the value before the subtraction.
	vector<optional_ptr<unique_ptr<Expression>>> compressions;

private:
	PartialFragment(LogicalAggregate &aggregate, vector<reference<LogicalOperator>> path, LogicalGet &scan,
	                const TableZones &zones);
	// Counts the references to `binding` and to its copies in the fragment's operators, except in `excluded`.
	idx_t CountUses(ColumnBinding binding, optional_ptr<LogicalOperator> excluded = nullptr) const;
	// Returns `expression` in terms of the scan, if it has one column, on which `comparison` is a range.
	std::optional<ColumnExpression> TraceRange(const Expression &expression, ExpressionType comparison) const;
	void WriteExpression(KeyWriter &key, const Expression &expression);
	void WriteOperator(KeyWriter &key, LogicalOperator &node, PartialQuery &query);
	void WriteScan(KeyWriter &key, PartialQuery &query);

	vector<const_reference<Expression>> described_expressions;
};

} // namespace pailfs
