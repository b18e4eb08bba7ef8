// The private members of DuckDB that keep a writer apart from the instance's other databases. See private_members.hpp.
#pragma once

#include "duckdb/catalog/catalog_set.hpp"
#include "private_members.hpp"

namespace pailfs {

// adapter/unused_volumes.cpp
PAILFS_EXPOSE_MEMBER(CatalogEntryMap, CatalogSet, map, CatalogEntryMap)

// writer/idle_results.cpp
PAILFS_EXPOSE_MEMBER(ReferenceLock, MetaTransaction, referenced_database_lock, mutex)
PAILFS_EXPOSE_MEMBER(ReferencedDatabases, MetaTransaction, referenced_databases,
                     reference_map_t<AttachedDatabase, shared_ptr<AttachedDatabase>>)

// writer/guarded_writer.cpp, which writes the `state` of its values
PAILFS_EXPOSE_MEMBER(DatabaseTransactions, MetaTransaction, transactions,
                     reference_map_t<AttachedDatabase, TransactionReference>)

} // namespace pailfs
