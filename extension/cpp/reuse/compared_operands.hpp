// Finds the expressions of a syntax tree in which the requests of one dashboard panel usually differ.
#pragma once

#include "common.hpp"
#include "duckdb/parser/query_node.hpp"

namespace pailfs {

using OperandCallback = std::function<void(unique_ptr<ParsedExpression> &)>;

// Calls `callback` with each expression that a term of a WHERE clause in `node` compares with a column.
void VisitComparedOperands(QueryNode &node, const OperandCallback &callback);

} // namespace pailfs
