// Keeps the lookup of a name from starting a transaction in a volume that the statement does not use. That transaction
// would wait for the volume's store, fail with its writer, and block its checkpoints.
//
// DuckDB searches the default database for each built-in function, and for a schema with the name of each database that
// qualifies a name. It searches all databases for the hint in the error of a missing name.
//
// Invariant: a volume is only skipped if it cannot have the name. A reader decides that by its current replica, for
// which it waits briefly, and by the names of an earlier one if its store is failing or too slow. So it does so for
// functions only while the connection or the statement has selected another database, and never if the search path has
// several databases.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog.hpp"

namespace pailfs {

// The names that the lookups compare, which outlast a reader's last replica.
struct SavedNames;

std::shared_ptr<const SavedNames> SaveNames(AttachedDatabase &replica);

// Qualifies the database in each `USE` of `instance`.
void RegisterUnusedVolumes(DatabaseInstance &instance);

// Implements `Catalog::CatalogTypeLookupRule`. Searches `volume` last if no later catalog has the name of one of its
// entries of `type`.
CatalogLookupBehavior ChooseLookupRule(AttachedDatabase &volume, CatalogType type);

// Returns false only if the transaction of `context` would find no schema `name` in `volume`.
bool MayHaveSchema(ClientContext &context, AttachedDatabase &volume, const Identifier &name);

// Whether the calling `Catalog::ScanSchemas` collects the candidates for the hint in the error of a missing name.
bool IsScanForHint();

} // namespace pailfs
