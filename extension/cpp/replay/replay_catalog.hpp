// The catalog of replicas and writers, in which an ALTER replays although its table uses a function that is absent.
//
// A writer on a mount leaves its ALTERs in the WAL. Their replay binds the table's CHECK constraints and generated
// columns again, and fails if one calls a temporary macro, or one from that writer's search path. It never evaluates
// them, so a replay finds a placeholder for each absent function. It takes an unknown qualifier for that writer's
// alias.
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

	// To be called when this thread has bound a statement. If that has reached a volume's catalog without registering
	// it, as a cast or `pragma_table_info` does, each execution binds it again.
	static void RequireRebindIfUnregistered(StatementProperties &properties);
	// Records that this thread's statement has found `entry`, if any, in a volume's catalog.
	static void RecordCatalogUse(optional_ptr<CatalogEntry> entry);

private:
	bool IsReplay(CatalogTransaction transaction);
	bool StartsWithWriterAlias(CatalogTransaction transaction, const EntryLookupInfo &lookup);
	bool NeedsPlaceholder(CatalogTransaction transaction, const EntryLookupInfo &lookup);
	CatalogEntry &GetPlaceholder(const Identifier &name);

	// Only the thread that replays uses these.
	identifier_map_t<unique_ptr<CatalogEntry>> placeholders;
	// The names of the tables that a replay has looked up, and of their columns.
	identifier_set_t replayed_names;
};

} // namespace pailfs
