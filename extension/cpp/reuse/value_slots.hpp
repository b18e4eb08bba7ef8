// Takes the compared values out of a query's syntax tree, so that queries that differ only in them have equal trees.
//
// A **slot** is a literal, a parameter or a `getvariable` call that a term of a WHERE clause compares with a column,
// possibly through casts. It becomes a parameter, which DuckDB binds to the same constant. A select list has no slots,
// because its text names the result's columns.
#pragma once

#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/planner/expression/bound_parameter_data.hpp"
#include "duckdb/planner/logical_operator.hpp"
#include "reuse/key_writer.hpp"

namespace pailfs {

using ParameterValues = identifier_map_t<BoundParameterData>;

// Changes the tree for its own lifetime.
class ValueSlots {
public:
	ValueSlots(ClientContext &context, SelectStatement &query, const ParameterValues &parameters);
	~ValueSlots();

	// Writes the tree, the types of the slots, and the values of the other parameters. Can throw.
	void WriteShape(KeyWriter &key) const;
	// Whether only slots depend on the values that WriteShape leaves out, and `getvariable` is DuckDB's function.
	bool AreIsolated() const;
	// Returns the parameters with which the changed tree binds as the original one.
	ParameterValues ListParameters() const;

	// Returns the slot that the binder has turned into `expression`, if there is one.
	static optional_idx FindSlotIndex(const Expression &expression);
	// To be called before the optimizer. The names would appear in error messages.
	static void RemoveSlotNames(LogicalOperator &plan);

	// None is NULL.
	vector<Value> values;

private:
	void VisitOperand(unique_ptr<ParsedExpression> &operand);
	// Returns NULL unless `expression` can be a slot.
	Value FindValue(const ParsedExpression &expression) const;

	ClientContext &context;
	SelectStatement &query;
	const ParameterValues &parameters;
	// For each slot, its position in the tree and its original expression.
	vector<std::pair<unique_ptr<ParsedExpression> *, unique_ptr<ParsedExpression>>> originals;
	// For each slot. The binder narrows such a value to the column's type if it fits, but widens the column for a
	// parameter.
	vector<bool> is_integer_literal;
	identifier_set_t slot_parameters;
	bool has_variables = false;
};

} // namespace pailfs
