// Finds the schema changes that DuckDB's WAL cannot reproduce.
//
// The WAL holds an ALTER's expression, not its values, and a replay evaluates it in another session.
//
// Reproduction: journal/duckdb-faults/replay_evaluates_volatile_expression.py
// Reproduction: journal/duckdb-faults/replay_fails_on_concurrent_index.py
// Reproduction: journal/duckdb-faults/replay_fails_on_dropped_sequence.py
// Reproduction: journal/duckdb-faults/replay_fails_on_owned_sequence.py
// Reproduction: journal/duckdb-faults/replay_ignores_search_path.py
// Reproduction: journal/duckdb-faults/replay_ignores_time_zone.py
// Reproduction: journal/duckdb-faults/replay_precedes_extension_load.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

enum class ReplayRisk : uint8_t {
	NONE,
	// A replay can fail, or depend on a setting or a function of the session.
	POSSIBLE,
	// A replay computes other values, or uses another time zone.
	CERTAIN
};

struct CatalogChanges {
	ReplayRisk risk = ReplayRisk::NONE;
	// The change that has that risk, for an error message.
	string description;
	// Whether an entry that an older transaction can still read was dropped.
	bool has_drops = false;
};

CatalogChanges InspectCatalogChanges(DuckTransaction &transaction);

// Throws if `transaction` conflicts with a schema change that has committed since its start, in a way that DuckDB
// misses, and then cannot replay. No other schema change may commit between this call and the commit.
void CheckCatalogConflicts(DuckTransaction &transaction, bool has_catalog_changes);

} // namespace pailfs
