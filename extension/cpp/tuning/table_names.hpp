// The name under which a reader remembers how queries have used a table.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"

namespace pailfs {

// Returns the name of `table` with all of its parent schemas, and without the database.
inline string GetQualifiedName(TableCatalogEntry &table) {
	string name;
	for (auto &schema : table.GetStorage().GetDataTableInfo()->GetSchemaPath()) {
		name += schema.GetIdentifierName() + ".";
	}
	return name + table.name.GetIdentifierName();
}

} // namespace pailfs
