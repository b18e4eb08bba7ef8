#include "patches/catalog_functions.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/constraints/foreign_key_constraint.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// Columns of `duckdb_tables()`.
constexpr idx_t DATABASE_NAME_COLUMN = 0;
constexpr idx_t TABLE_OID_COLUMN = 5;
constexpr idx_t INDEX_COUNT_COLUMN = 13;

atomic<table_function_t> stock_table_listing {nullptr};

bool HasIndex(const unique_ptr<Constraint> &constraint) {
	return constraint->type == ConstraintType::UNIQUE ||
	       (constraint->type == ConstraintType::FOREIGN_KEY &&
	        constraint->Cast<ForeignKeyConstraint>().info.type != ForeignKeyType::FK_TYPE_PRIMARY_KEY_TABLE);
}

// Returns the tables of `schema` that the transaction of `context` sees, ordered by name.
vector<reference<TableCatalogEntry>> ListVisibleTables(ClientContext &context, SchemaCatalogEntry &schema) {
	vector<reference<TableCatalogEntry>> tables;
	schema.Scan(context, CatalogType::TABLE_ENTRY, [&](CatalogEntry &entry) {
		if (entry.type == CatalogType::TABLE_ENTRY) {
			tables.emplace_back(entry.Cast<TableCatalogEntry>());
		}
	});
	std::sort(tables.begin(), tables.end(),
	          [](CatalogEntry &left, CatalogEntry &right) { return left.name < right.name; });
	return tables;
}

// Adds the number of indexes that the transaction of `context` sees on each table of `schema` to `counts_by_oid`.
void CountVisibleIndexes(ClientContext &context, SchemaCatalogEntry &schema,
                         unordered_map<idx_t, int64_t> &counts_by_oid) {
	unordered_map<DataTableInfo *, int64_t> counts_by_storage;
	schema.Scan(context, CatalogType::INDEX_ENTRY,
	            [&](CatalogEntry &index) { counts_by_storage[&index.Cast<DuckIndexEntry>().GetDataTableInfo()]++; });
	for (TableCatalogEntry &table : ListVisibleTables(context, schema)) {
		auto &constraints = table.GetConstraints();
		counts_by_oid[table.oid] = counts_by_storage[table.GetStorage().GetDataTableInfo().get()] +
		                           std::count_if(constraints.begin(), constraints.end(), HasIndex);
	}
}

void ListTables(ClientContext &context, TableFunctionInput &input, DataChunk &output) {
	stock_table_listing.load()(context, input, output);
	identifier_set_t database_names;
	unordered_map<idx_t, int64_t> counts_by_oid;
	for (idx_t row = 0; row < output.size(); row++) {
		Identifier name(output.GetValue(DATABASE_NAME_COLUMN, row).ToString());
		auto database =
		    database_names.insert(name).second ? DatabaseManager::Get(context).GetDatabase(context, name) : nullptr;
		if (database && !database->IsReadOnly() && HasPailfsStorage(*database)) {
			for (auto &schema : database->GetCatalog().GetSchemas(context)) {
				CountVisibleIndexes(context, schema, counts_by_oid);
			}
		}
		auto count = counts_by_oid.find(output.GetValue(TABLE_OID_COLUMN, row).GetValue<idx_t>());
		if (count != counts_by_oid.end()) {
			output.data[INDEX_COUNT_COLUMN].SetValue(row, Value::BIGINT(count->second));
		}
	}
}

// DuckDB's function never reads the bound constraints.
unique_ptr<GlobalTableFunctionState> CreateConstraintListing(ClientContext &context, TableFunctionInitInput &) {
	auto listing = make_uniq<ConstraintListingLayout>();
	for (auto &schema : Catalog::GetAllSchemas(context)) {
		for (auto &table : ListVisibleTables(context, schema)) {
			listing->entries.push_back({table, {}});
		}
	}
	return std::move(listing);
}

} // namespace

void IsolateCatalogFunctions(DatabaseInstance &instance) {
	ExtensionLoader loader(instance, "pailfs");
	loader.GetTableFunction("duckdb_tables").functions.ApplyToFunctions([](TableFunction &function) {
		if (function.function != ListTables) {
			stock_table_listing = function.function;
			function.function = ListTables;
		}
	});
	loader.GetTableFunction("duckdb_constraints").functions.ApplyToFunctions([](TableFunction &function) {
		function.init_global = CreateConstraintListing;
	});
}

} // namespace pailfs
