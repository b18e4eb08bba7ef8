#include "reuse/compared_operands.hpp"

#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/query_node/set_operation_node.hpp"
#include "duckdb/parser/tableref/joinref.hpp"
#include "duckdb/parser/tableref/subqueryref.hpp"

namespace pailfs {
namespace {

// A scan compares each row with every value of an IN list, whereas DuckDB plans a long one as a join.
constexpr idx_t MAX_LIST_LENGTH = 16;

struct OperandVisitor {
	void VisitNode(QueryNode &node) {
		for (auto &entry : node.cte_map.map) {
			if (entry.second->query_node) {
				VisitNode(*entry.second->query_node);
			}
		}
		if (node.type == QueryNodeType::SET_OPERATION_NODE) {
			for (auto &child : node.Cast<SetOperationNode>().children) {
				VisitNode(*child);
			}
		} else if (node.type == QueryNodeType::SELECT_NODE) {
			auto &select = node.Cast<SelectNode>();
			if (select.from_table) {
				VisitTable(*select.from_table);
			}
			if (select.where_clause) {
				VisitTerm(*select.where_clause);
			}
		}
	}

	void VisitTable(TableRef &table) {
		if (table.type == TableReferenceType::SUBQUERY) {
			VisitNode(*table.Cast<SubqueryRef>().subquery->node);
		} else if (table.type == TableReferenceType::JOIN) {
			VisitTable(*table.Cast<JoinRef>().left);
			VisitTable(*table.Cast<JoinRef>().right);
		}
	}

	void VisitTerm(ParsedExpression &term) {
		if (term.GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
			return ParsedExpressionIterator::EnumerateChildren(term,
			                                                   [&](ParsedExpression &child) { VisitTerm(child); });
		}
		VisitSubqueries(term);
		if (term.GetExpressionClass() == ExpressionClass::COMPARISON) {
			auto &comparison = term.Cast<ComparisonExpression>();
			VisitOperand(comparison.Left(), comparison.RightMutable());
			VisitOperand(comparison.Right(), comparison.LeftMutable());
		} else if (term.GetExpressionClass() == ExpressionClass::BETWEEN) {
			auto &range = term.Cast<BetweenExpression>();
			VisitOperand(range.Input(), range.LowerBoundMutable());
			VisitOperand(range.Input(), range.UpperBoundMutable());
		} else if (term.GetExpressionType() == ExpressionType::COMPARE_IN) {
			auto &operands = term.Cast<OperatorExpression>().GetChildrenMutable();
			for (idx_t index = 1; index < operands.size() && operands.size() - 1 <= MAX_LIST_LENGTH; index++) {
				VisitOperand(*operands[0], operands[index]);
			}
		}
	}

	// Does not enter a call, since a macro can copy its argument anywhere, and `alias` reads its text.
	void VisitSubqueries(ParsedExpression &expression) {
		switch (expression.GetExpressionClass()) {
		case ExpressionClass::SUBQUERY:
			return VisitNode(*expression.Cast<SubqueryExpression>().SubqueryMutable()->node);
		case ExpressionClass::BETWEEN:
		case ExpressionClass::COMPARISON:
		case ExpressionClass::OPERATOR:
			return ParsedExpressionIterator::EnumerateChildren(
			    expression, [&](ParsedExpression &child) { VisitSubqueries(child); });
		default:
			return;
		}
	}

	void VisitOperand(const ParsedExpression &column, unique_ptr<ParsedExpression> &operand) const {
		if (column.GetExpressionClass() == ExpressionClass::COLUMN_REF) {
			callback(operand);
		}
	}

	const OperandCallback &callback;
};

} // namespace

void VisitComparedOperands(QueryNode &node, const OperandCallback &callback) {
	OperandVisitor {callback}.VisitNode(node);
}

} // namespace pailfs
