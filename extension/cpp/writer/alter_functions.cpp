#include "writer/alter_functions.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/update_query_node.hpp"
#include "duckdb/parser/statement/update_statement.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

class HostFunctionSearch {
public:
	explicit HostFunctionSearch(ClientContext &context) : context(context) {
	}

	void VisitExpression(const ParsedExpression &expression) {
		ParsedExpressionIterator::EnumerateChildren(expression,
		                                            [&](const ParsedExpression &child) { VisitExpression(child); });
		if (expression.GetExpressionClass() != ExpressionClass::FUNCTION) {
			return;
		}
		// The qualifier is omitted, because it can be a column, as in `id.convert()`.
		EntryLookupInfo lookup(CatalogType::SCALAR_FUNCTION_ENTRY,
		                       QualifiedName(expression.Cast<FunctionExpression>().FunctionName()));
		auto entry = Catalog::GetEntry(context, lookup, OnEntryNotFound::RETURN_NULL);
		if (!entry || !visited_entries.insert(entry.get()).second) {
			return;
		}
		if (entry->type == CatalogType::MACRO_ENTRY) {
			for (auto &macro : entry->Cast<ScalarMacroCatalogEntry>().macros) {
				VisitExpression(*macro->Cast<ScalarMacroFunction>().expression);
			}
		} else {
			// DuckDB and its extensions register their functions without a transaction.
			has_match |= entry->timestamp > SYSTEM_TRANSACTION_TIMESTAMP;
		}
	}

	bool has_match = false;

private:
	ClientContext &context;
	unordered_set<CatalogEntry *> visited_entries;
};

} // namespace

bool HasHostFunction(ClientContext &context, const AlterInfo &alter) {
	HostFunctionSearch search(context);
	if (alter.type == AlterType::ALTER_TABLE &&
	    alter.Cast<AlterTableInfo>().alter_table_type == AlterTableType::ALTER_COLUMN_TYPE &&
	    alter.Cast<ChangeColumnTypeInfo>().expression) {
		search.VisitExpression(*alter.Cast<ChangeColumnTypeInfo>().expression);
	}
	// DuckDB fills a new column by a generated UPDATE.
	for (auto &statement : GetExpandedStatements(*GetActiveQuery(context))) {
		if (statement && statement->type == StatementType::UPDATE_STATEMENT) {
			for (auto &expression : statement->Cast<UpdateStatement>().node->set_info->expressions) {
				search.VisitExpression(*expression);
			}
		}
	}
	return search.has_match;
}

bool IsAutocommitQuery(ClientContext &context) {
	if (!context.transaction.IsAutoCommit() || !GetActiveQuery(context)) {
		return context.transaction.IsAutoCommit();
	}
	// The preparation and the execution of a client's prepared statement have that statement's text.
	Parser parser(context);
	try {
		parser.ParseQuery(context.GetCurrentQuery());
	} catch (std::exception &) {
		// The text of a relation need not be valid SQL.
		return false;
	}
	return parser.statements.size() == 1 && parser.statements[0]->type == StatementType::SELECT_STATEMENT;
}

} // namespace pailfs
