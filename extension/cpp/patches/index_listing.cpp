#include "patches/index_listing.hpp"

#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {
namespace {

atomic<table_function_t> stock_listing {nullptr};
thread_local bool is_listing = false;

void ListIndexes(ClientContext &context, TableFunctionInput &input, DataChunk &output) {
	struct Scope {
		~Scope() {
			is_listing = false;
		}
	} scope;
	is_listing = true;
	stock_listing.load()(context, input, output);
}

} // namespace

void MarkIndexListings(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET) {
		auto &function = plan.Cast<LogicalGet>().function;
		if (function.GetName() == "duckdb_indexes" && function.function != ListIndexes) {
			stock_listing = std::exchange(function.function, ListIndexes);
		}
	}
	for (auto &child : plan.children) {
		MarkIndexListings(*child);
	}
}

optional_ptr<CatalogEntry> FindListedTable(CatalogTransaction transaction, SchemaCatalogEntry &schema,
                                           const Identifier &name, optional_ptr<CatalogEntry> entry) {
	auto has_name = [&](CatalogEntry &table) {
		return table.type == CatalogType::TABLE_ENTRY &&
		       table.Cast<TableCatalogEntry>().GetStorage().GetTableName() == name;
	};
	if (is_listing && !(entry && has_name(*entry))) {
		auto &tables = schema.Cast<DuckSchemaEntry>().GetCatalogSet(CatalogType::TABLE_ENTRY);
		tables.Scan(transaction, [&](CatalogEntry &table) { entry = has_name(table) ? &table : entry; });
	}
	return entry;
}

} // namespace pailfs
