#include "common/tables.hpp"

#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

vector<reference<DuckTableEntry>> ListCommittedTables(AttachedDatabase &database) {
	vector<reference<DuckTableEntry>> tables;
	database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::TABLE_ENTRY, [&](CatalogEntry &entry) {
			if (entry.type == CatalogType::TABLE_ENTRY) {
				tables.push_back(entry.Cast<DuckTableEntry>());
			}
		});
	});
	return tables;
}

std::shared_ptr<SegmentNode<RowGroup>> FindRowGroup(RowGroupCollection &collection, idx_t row_id) {
	auto tree = collection.GetRowGroups();
	auto lock = tree->Lock();
	idx_t index = 0;
	if (!tree->TryGetSegmentIndex(lock, row_id, index)) {
		return nullptr;
	}
	return {std::make_shared<decltype(tree)>(tree), tree->GetSegmentByIndex(lock, int64_t(index)).get()};
}

} // namespace pailfs
