#include "tuning/index_key.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "private_members.hpp"
#include "tuning/delta_index.hpp"

namespace pailfs {
namespace {

atomic<resolve_scalar_types_t> stock_type_resolution {nullptr};

// DuckDB has validated the arguments of `input`.
void BuildNamedIndex(ResolveScalarFunctionTypesInput &input) {
	auto path = input.GetConstant(0);
	identifier_map_t<Identifier> names {{"schema", Identifier(DEFAULT_SCHEMA)}};
	for (idx_t index = 0; index < StructType::GetChildCount(path.type()); index++) {
		names[StructType::GetChildName(path.type(), index)] =
		    Identifier(StructValue::GetChildren(path)[index].ToString());
	}
	auto &table = Catalog::GetEntry<TableCatalogEntry>(
	    input.GetClientContext(), QualifiedName(names["catalog"], names["schema"], names["table"]));
	auto &indexes = table.GetStorage().GetDataTableInfo()->GetIndexes();
	auto entry = indexes.FindEntry(Identifier(input.GetConstant(1).ToString()));
	auto entry_lock = GetEntryLock(*entry).GetExclusiveLock();
	if (auto delta = DeltaIndex::FindDelta(*entry)) {
		delta->BuildStoredIndex(*entry);
	}
}

void ResolveKeyTypes(ResolveScalarFunctionTypesInput &input) {
	try {
		stock_type_resolution.load()(input);
	} catch (std::exception &exception) {
		if (ErrorData(exception).Type() != ExceptionType::NOT_IMPLEMENTED) {
			throw;
		}
		BuildNamedIndex(input);
		stock_type_resolution.load()(input);
	}
}

} // namespace

void WrapIndexKeyBinding(DatabaseInstance &instance) {
	// It is a part of the extension `core_functions`, which a host can lack.
	auto entry = ExtensionLoader(instance, "pailfs").TryGetFunction("index_key");
	if (!entry) {
		return;
	}
	entry->Cast<ScalarFunctionCatalogEntry>().functions.ApplyToFunctions([](ScalarFunction &function) {
		if (function.GetResolveTypesCallback() != ResolveKeyTypes) {
			stock_type_resolution = function.GetResolveTypesCallback();
			function.SetResolveTypesCallback(ResolveKeyTypes);
		}
	});
}

} // namespace pailfs
