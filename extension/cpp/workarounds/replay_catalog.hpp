// The catalog of replicas and writers, in which an ALTER replays although its table uses a function that is absent.
//
// A writer on a mount leaves its ALTERs in the WAL. Their replay binds the table's CHECK constraints and generated
// columns again, and fails if one calls a temporary macro, or one from that writer's search path. It never evaluates
// them, so a replay finds a placeholder for each absent function.
//
// Invariant: no value of a placeholder is kept. An ALTER whose values use a function is refused after its replay (see
// unreplayable_alters.hpp), and there is no placeholder if that refusal is off, or if an index could be bound.
//
// Reproduction: journal/duckdb-faults/replay_ignores_search_path.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

class ReplayCatalog : public DuckCatalog {
public:
	using DuckCatalog::DuckCatalog;

	CatalogEntryLookup TryLookupEntryInternal(CatalogTransaction transaction, const EntryLookupInfo &lookup) override;

private:
	bool NeedsPlaceholder(CatalogTransaction transaction, const EntryLookupInfo &lookup);
	CatalogEntry &GetPlaceholder(const Identifier &name);

	// Only the thread that replays uses these.
	identifier_map_t<unique_ptr<CatalogEntry>> placeholders;
};

} // namespace pailfs
