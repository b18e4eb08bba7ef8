// A reader's schema, whose checkpointed tables open without their constraints' indexes. See delta_index.hpp.
//
// DuckDB builds those with the table, at 2 to 3 microseconds and 280 bytes for each buffer of the index.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

// Returns null, and leaves the schema to DuckDB, if it is nested, if it exists, or if its name is reserved.
optional_ptr<CatalogEntry> TryCreateReplicaSchema(DuckCatalog &catalog, CatalogTransaction transaction,
                                                  CreateSchemaInfo &info);

} // namespace pailfs
