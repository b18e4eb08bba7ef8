#include "reuse/function_qualifiers.hpp"

#include "duckdb/catalog/catalog_entry/macro_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/function/table_macro_function.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/tableref/pivotref.hpp"

namespace pailfs {
namespace {

void VisitExpression(const ParsedExpression &expression, identifier_set_t &qualifiers) {
	if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
		auto &path = expression.Cast<FunctionExpression>().GetQualifiedName().Path();
		auto first = std::find_if(path.begin(), path.end(), [](auto &name) { return !name.empty(); });
		if (path.end() - first > 1) {
			qualifiers.insert(*first);
		}
	} else if (expression.GetExpressionClass() == ExpressionClass::SUBQUERY) {
		CollectFunctionQualifiers(*expression.Cast<SubqueryExpression>().Subquery()->node, qualifiers);
	}
	ParsedExpressionIterator::EnumerateChildren(
	    expression, [&](const ParsedExpression &child) { VisitExpression(child, qualifiers); });
}

// DuckDB enumerates only the source and the aggregates of a PIVOT.
void VisitPivotColumns(TableRef &table, identifier_set_t &qualifiers) {
	if (table.type != TableReferenceType::PIVOT) {
		return;
	}
	for (auto &column : table.Cast<PivotRef>().pivots) {
		for (auto &expression : column.pivot_expressions) {
			VisitExpression(*expression, qualifiers);
		}
		for (auto &entry : column.entries) {
			if (entry.expr) {
				VisitExpression(*entry.expr, qualifiers);
			}
		}
	}
}

} // namespace

void CollectFunctionQualifiers(const QueryNode &query, identifier_set_t &qualifiers) {
	// DuckDB has no such iterator for a constant node. Neither callback changes it.
	ParsedExpressionIterator::EnumerateQueryNodeChildren(
	    const_cast<QueryNode &>(query), [&](auto &child) { VisitExpression(*child, qualifiers); },
	    [&](TableRef &table) { VisitPivotColumns(table, qualifiers); });
}

void CollectFunctionQualifiers(CatalogEntry &entry, identifier_set_t &qualifiers) {
	if (entry.type == CatalogType::VIEW_ENTRY) {
		CollectFunctionQualifiers(*entry.Cast<ViewCatalogEntry>().GetQuery().node, qualifiers);
	} else if (entry.type == CatalogType::MACRO_ENTRY || entry.type == CatalogType::TABLE_MACRO_ENTRY) {
		for (auto &macro : entry.Cast<MacroCatalogEntry>().macros) {
			if (macro->type == MacroType::SCALAR_MACRO) {
				VisitExpression(*macro->Cast<ScalarMacroFunction>().expression, qualifiers);
			} else {
				CollectFunctionQualifiers(*macro->Cast<TableMacroFunction>().query_node, qualifiers);
			}
		}
	} else if (entry.type == CatalogType::TABLE_ENTRY && entry.Cast<TableCatalogEntry>().HasGeneratedColumns()) {
		for (auto &column : entry.Cast<TableCatalogEntry>().GetColumns().Logical()) {
			if (column.Generated()) {
				VisitExpression(column.GeneratedExpression(), qualifiers);
			}
		}
	}
}

} // namespace pailfs
