#include "tuning/replica_schema.hpp"

#include "duckdb/catalog/catalog_entry/duck_schema_entry.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/default/default_schemas.hpp"
#include "duckdb/parser/parsed_data/create_schema_info.hpp"
#include "duckdb/planner/parsed_data/bound_create_table_info.hpp"
#include "duckdb/storage/data_table.hpp"
#include "tuning/delta_index.hpp"

namespace pailfs {
namespace {

class ReplicaSchema : public DuckSchemaEntry {
public:
	using DuckSchemaEntry::DuckSchemaEntry;

	optional_ptr<CatalogEntry> CreateTable(CatalogTransaction transaction, BoundCreateTableInfo &info) override {
		auto stored_infos = std::exchange(info.indexes, {});
		for (auto &stored_info : stored_infos) {
			info.indexes.emplace_back(stored_info.name);
		}
		auto table = DuckSchemaEntry::CreateTable(transaction, info);
		if (!table || stored_infos.empty()) {
			return table;
		}
		// The constraints take the first of `info.indexes`, in order. The catalog's index entries claim the others.
		auto &storage = table->Cast<DuckTableEntry>().GetStorage();
		auto next_info = stored_infos.begin();
		for (auto entry : storage.GetDataTableInfo()->GetIndexes().IndexEntries()) {
			AttachDelta(*entry, std::move(*next_info++));
		}
		stored_infos.erase(stored_infos.begin(), next_info);
		storage.SetIndexStorageInfo(std::move(stored_infos));
		return table;
	}
};

} // namespace

optional_ptr<CatalogEntry> TryCreateReplicaSchema(DuckCatalog &catalog, CatalogTransaction transaction,
                                                  CreateSchemaInfo &info) {
	if (!info.ParentSchemas().empty() ||
	    (!info.internal && DefaultSchemaGenerator::IsDefaultSchema(info.SchemaName()))) {
		return nullptr;
	}
	auto schema = make_uniq<ReplicaSchema>(catalog, info);
	auto result = schema.get();
	auto is_created = catalog.GetSchemaCatalogSet().CreateEntry(transaction, info.SchemaName(), std::move(schema), {});
	return is_created ? result : nullptr;
}

} // namespace pailfs
