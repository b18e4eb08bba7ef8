#include "workarounds/table_definitions.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {
namespace {

[[noreturn]] void ThrowConflict(TableCatalogEntry &table) {
	throw TransactionException(
	    "pailfs: conflict on table \"%s\": another transaction has changed its definition or its "
	    "indexes since this one began; repeat this transaction",
	    table.name.GetIdentifierName());
}

} // namespace

void CheckTableIsNewest(TableCatalogEntry &table) {
	if (table.HasParent()) {
		ThrowConflict(table);
	}
}

optional_ptr<TableCatalogEntry> CheckDefinitionIsNewest(ClientContext &context, const AlterInfo &alter) {
	if (alter.type != AlterType::SET_COLUMN_COMMENT && alter.GetCatalogType() != CatalogType::TABLE_ENTRY) {
		return nullptr;
	}
	EntryLookupInfo lookup(CatalogType::TABLE_ENTRY, alter.GetQualifiedName());
	auto entry = Catalog::GetEntry(context, lookup, OnEntryNotFound::RETURN_NULL);
	if (!entry || entry->type != CatalogType::TABLE_ENTRY) {
		return nullptr;
	}
	auto &table = entry->Cast<TableCatalogEntry>();
	CheckTableIsNewest(table);
	auto &indexes = table.schema.Cast<DuckSchemaEntry>().GetCatalogSet(CatalogType::INDEX_ENTRY);
	auto check_invisible_index = [&](CatalogEntry &index) {
		if (index.type == CatalogType::INDEX_ENTRY &&
		    &index.Cast<DuckIndexEntry>().GetDataTableInfo() == table.GetStorage().GetDataTableInfo().get()) {
			ThrowConflict(table);
		}
	};
	indexes.ScanWithConflictDetection(
	    table.ParentCatalog().GetCatalogTransaction(context), [](CatalogEntry &) {}, check_invisible_index);
	return table;
}

void RestoreStorage(ClientContext &context, TableCatalogEntry &table) {
	// The rollback of the caller's own version restores the storage.
	if (table.HasParent() &&
	    !table.ParentCatalog().GetCatalogTransaction(context).view.Sees(table.Parent().timestamp)) {
		table.GetStorage().SetAsMainTable();
	}
}

} // namespace pailfs
