// Keeps an ADBC ingestion out of the schema and the catalog of its statement's preceding one.
//
// Python's cursor sets these options only if `adbc_ingest` gets them, and DuckDB's statement keeps them. Another client
// can set them once on purpose, so an ingestion whose target is ambiguous is refused.
//
// Reproduction: journal/duckdb-faults/adbc_ingestion_keeps_schema.py
#pragma once

#include "common/adbc_statements.hpp"

namespace pailfs {

// To be called when `statement` gets a query, which must not ingest its parameters.
void ClearIngestionTarget(AdbcStatementLayout &statement);

// To be called once for each ingestion of `statement`. Sets `catalog` and `schema`, which are null for the defaults and
// valid until the statement's next option. Returns false if they are ambiguous.
bool ResolveIngestionTarget(ClientContext &context, AdbcStatementLayout &statement, const char *&catalog,
                            const char *&schema);

// Records the order in which each thread sets the options of statements.
void RegisterAdbcTargets(DatabaseInstance &instance);

} // namespace pailfs
