#include "patches/table_definitions.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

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
	// DuckDB points the transaction's rows at the new version before it can still fail, and destroy that.
	auto &transaction = Transaction::TryGet(context, table.GetStorage().db)->Cast<DuckTransaction>();
	auto rows = transaction.GetLocalStorage().GetStorage(table.GetStorage());
	if (rows && !table.HasParent()) {
		rows->table_entry = &table.Cast<DuckTableEntry>();
	}
}

} // namespace pailfs
