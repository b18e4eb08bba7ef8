#include "adapter/catalog_oids.hpp"

#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/main/database_manager.hpp"

namespace pailfs {

void CatalogOids::AssignOids(AttachedDatabase &replica) {
	vector<string> keys;
	auto assign_oid = [&](CatalogEntry &entry, string key) {
		auto [stored, is_new] = oids.try_emplace(key);
		// A renamed entry still has the oid of its old name, which another object can take.
		entry.oid = stored->second = is_new ? DatabaseManager::Get(replica).NextOid() : stored->second;
		keys.push_back(std::move(key));
	};
	replica.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		string prefix;
		for (auto &name : schema.GetSchemaPath()) {
			prefix += name.GetIdentifierName() + '\0';
		}
		assign_oid(schema, prefix);
		// Views are among the tables.
		for (auto type : {CatalogType::TABLE_ENTRY, CatalogType::TYPE_ENTRY, CatalogType::SEQUENCE_ENTRY}) {
			schema.Scan(type, [&](CatalogEntry &entry) {
				assign_oid(entry, prefix + entry.name.GetIdentifierName() + '\0' + static_cast<char>(type));
			});
		}
	});
	if (oids.size() > keys.size() && should_discard_absent_oids(oids.size() - keys.size())) {
		auto old_oids = std::exchange(oids, {});
		for (auto &key : keys) {
			oids.insert(old_oids.extract(key));
		}
	}
}

} // namespace pailfs
