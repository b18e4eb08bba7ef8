#include "writer/checkpoint_verifier.hpp"

#include "common/tables.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/execution/index/unbound_index.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/index_entry.hpp"

namespace pailfs {

std::set<string> ListIndexesOnMissingColumns(AttachedDatabase &database) {
	std::set<string> names;
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
			if (entry->GetBindState() != IndexBindState::UNBOUND) {
				continue;
			}
			auto index = entry->GetReadHandle<UnboundIndex>();
			auto check_column = [&](const ColumnRefExpression &column) {
				// The other parts are qualifiers or fields.
				auto &parts = column.ColumnNames();
				if (std::none_of(parts.begin(), parts.end(), [&](auto &part) { return table.ColumnExists(part); })) {
					names.insert(table.schema.name.GetIdentifierName() + "." +
					             index->GetIndexName().GetIdentifierName());
				}
			};
			for (auto &expression : index->GetParsedExpressions()) {
				ParsedExpressionIterator::VisitExpression<ColumnRefExpression>(*expression, check_column);
			}
		}
	}
	return names;
}

void CheckReloadedIndexes(const std::set<string> &invalid_indexes, AttachedDatabase &writer) {
	for (auto &name : invalid_indexes) {
		// The writer has bound each index that it has created. An invalid one that it has only loaded must not fail it.
		if (ListIndexesOnMissingColumns(writer).count(name) == 0) {
			throw std::runtime_error("index " + name + " names a column that its table does not have");
		}
	}
}

} // namespace pailfs
