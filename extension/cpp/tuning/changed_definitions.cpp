#include "tuning/changed_definitions.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/index_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

string FindTableName(CatalogEntry &entry) {
	auto is_index = entry.type == CatalogType::INDEX_ENTRY;
	if (!is_index && entry.type != CatalogType::TABLE_ENTRY && entry.type != CatalogType::VIEW_ENTRY) {
		return {};
	}
	string prefix;
	for (auto &schema : entry.ParentSchema().GetSchemaPath()) {
		prefix += schema.GetIdentifierName() + ".";
	}
	return prefix + (is_index ? entry.Cast<IndexCatalogEntry>().GetTableName() : entry.name).GetIdentifierName();
}

void ChangedDefinitions::AddTransaction(DuckTransaction &transaction) {
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		auto &new_entry = old_entry.Parent();
		has_change = true;
		// An altered schema can have renamed all of its tables.
		is_incomplete |= old_entry.type == CatalogType::SCHEMA_ENTRY && new_entry.type != CatalogType::DELETED_ENTRY;
		names.insert({FindTableName(old_entry), FindTableName(new_entry)});
	});
	names.erase("");
}

rust::Vec<rust::String> ListTablesAndViews(AttachedDatabase &database) {
	rust::Vec<rust::String> names;
	database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::TABLE_ENTRY, [&](CatalogEntry &entry) {
			if (!entry.internal) {
				names.push_back(rust::String::lossy(FindTableName(entry)));
			}
		});
	});
	return names;
}

} // namespace pailfs
