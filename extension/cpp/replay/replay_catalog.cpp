#include "replay/replay_catalog.hpp"

#include "common/tables.hpp"
#include "common/thread_values.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/parser/parsed_data/create_scalar_function_info.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "replay/replay_manager.hpp"
#include "replay/view_bindings.hpp"

namespace pailfs {
namespace {

// The volumes in whose catalogs this thread has found an entry since it last bound a statement.
identifier_set_t &GetUsedCatalogs() {
	return GetThreadValue<identifier_set_t, struct UsedCatalogs>();
}

SchemaCatalogEntry &GetSystemSchema(DatabaseInstance &instance) {
	return Catalog::GetSystemCatalog(instance).GetSchema(CatalogTransaction::GetSystemTransaction(instance),
	                                                     Identifier(DEFAULT_SCHEMA));
}

// The path of `lookup`, without the catalog and the entry.
vector<Identifier> GetSchemaPath(const EntryLookupInfo &lookup) {
	auto &name = lookup.GetQualifiedName();
	return vector<Identifier>(name.Path().begin() + (name.Path().size() > 2 ? 1 : 0), name.Path().end() - 1);
}

bool HasUnboundIndex(AttachedDatabase &database) {
	auto tables = ListCommittedTables(database);
	return std::any_of(tables.begin(), tables.end(), [](DuckTableEntry &table) {
		return table.GetStorage().GetDataTableInfo()->GetIndexes().HasUnbound();
	});
}

} // namespace

void ReplayCatalog::RecordCatalogUse(optional_ptr<CatalogEntry> entry) {
	if (entry && !entry->internal && !ReplayManager::GetReplayedDatabase()) {
		GetUsedCatalogs().insert(entry->ParentCatalog().GetName());
	}
}

void ReplayCatalog::RequireRebindIfUnregistered(StatementProperties &properties) {
	for (auto &name : std::exchange(GetUsedCatalogs(), {})) {
		if (properties.read_databases.count(name) + properties.modified_databases.count(name) == 0) {
			properties.always_require_rebind = true;
		}
	}
}

// DuckDB's implementation, which this one extends by the placeholder, is private.
CatalogEntryLookup ReplayCatalog::TryLookupEntryInternal(CatalogTransaction transaction,
                                                         const EntryLookupInfo &lookup) {
	if (lookup.GetAtClause()) {
		return {nullptr, nullptr, ErrorData(BinderException("Catalog type does not support time travel"))};
	}
	auto &path = lookup.GetQualifiedName().Path();
	auto schema_lookup = EntryLookupInfo::SchemaLookup(lookup, vector<Identifier>(path.begin(), path.end() - 1));
	auto schema = LookupSchema(transaction, schema_lookup, OnEntryNotFound::RETURN_NULL);
	if (!schema && StartsWithWriterAlias(transaction, lookup)) {
		auto schemas = GetSchemaPath(lookup);
		schemas.erase(schemas.begin());
		if (schemas.empty()) {
			schemas.emplace_back(DEFAULT_SCHEMA);
		}
		schemas.insert(schemas.begin(), GetName());
		schema =
		    LookupSchema(transaction, EntryLookupInfo::SchemaLookup(lookup, schemas), OnEntryNotFound::RETURN_NULL);
	}
	auto entry = schema ? schema->LookupEntry(transaction, lookup) : nullptr;
	RecordCatalogUse(entry);
	if (entry && entry->type == CatalogType::TABLE_ENTRY && IsReplay(transaction)) {
		replayed_names.insert(entry->name);
		for (auto &column : entry->Cast<TableCatalogEntry>().GetColumns().Logical()) {
			replayed_names.insert(column.Name());
		}
	}
	if (schema && !entry && NeedsPlaceholder(transaction, lookup)) {
		entry = GetPlaceholder(lookup.GetEntryIdentifier());
	}
	return {schema, CopyViewOutsideQuery(transaction.context, entry), ErrorData()};
}

bool ReplayCatalog::IsReplay(CatalogTransaction transaction) {
	return transaction.context &&
	       static_cast<ReplayManager &>(GetAttached().GetTransactionManager()).IsReplayContext(*transaction.context);
}

bool ReplayCatalog::StartsWithWriterAlias(CatalogTransaction transaction, const EntryLookupInfo &lookup) {
	if (lookup.GetCatalogType() != CatalogType::SCALAR_FUNCTION_ENTRY || !IsReplay(transaction)) {
		return false;
	}
	auto schemas = GetSchemaPath(lookup);
	// DuckDB takes the qualifier of `column.function()` for a schema first.
	return !schemas.empty() && replayed_names.count(schemas[0]) == 0;
}

bool ReplayCatalog::NeedsPlaceholder(CatalogTransaction transaction, const EntryLookupInfo &lookup) {
	if (lookup.GetCatalogType() != CatalogType::SCALAR_FUNCTION_ENTRY || !IsReplay(transaction) ||
	    IsRecomputeRequested()) {
		return false;
	}
	auto system_transaction = CatalogTransaction::GetSystemTransaction(GetDatabase());
	return !GetSystemSchema(GetDatabase()).LookupEntry(system_transaction, lookup) && !HasUnboundIndex(GetAttached());
}

CatalogEntry &ReplayCatalog::GetPlaceholder(const Identifier &name) {
	auto &placeholder = placeholders[name];
	if (!placeholder) {
		// NULL casts to every type that the surrounding expression can expect.
		ScalarFunction function(name, vector<LogicalType>(), LogicalType::SQLNULL,
		                        [](DataChunk &, ExpressionState &, Vector &result) {
			                        result.SetVectorType(VectorType::CONSTANT_VECTOR);
			                        ConstantVector::SetNull(result, true);
		                        });
		function.GetSignature().AddArgs("arguments", LogicalType::ANY);
		CreateScalarFunctionInfo info(std::move(function));
		// An entry of the system catalog becomes no dependency of the table.
		auto &schema = GetSystemSchema(GetDatabase());
		placeholder = make_uniq<ScalarFunctionCatalogEntry>(schema.ParentCatalog(), schema, info);
	}
	return *placeholder;
}

} // namespace pailfs
