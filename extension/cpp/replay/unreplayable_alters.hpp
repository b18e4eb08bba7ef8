// Finds the ALTERs whose replay cannot reproduce their values, in the WAL of a writer on a mount.
//
// The WAL holds an ALTER's expression, not its values, and a replay evaluates it in another session.
//
// Reproduction: journal/duckdb-faults/replay_evaluates_volatile_expression.py
// Reproduction: journal/duckdb-faults/replay_ignores_time_zone.py
#pragma once

#include "common.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

enum class ReplayRisk : uint8_t {
	NONE,
	// A replay gives the same values, or fails.
	POSSIBLE,
	// A replay can compute other values.
	CERTAIN
};

struct CatalogChanges {
	ReplayRisk risk = ReplayRisk::NONE;
	// The change that has that risk, for an error message.
	string description;
};

CatalogChanges InspectCatalogChanges(DuckTransaction &transaction);

// Whether the user has asked that a new writer compute the values of a replayed ALTER again.
bool IsRecomputeRequested();

// Returns an error if the replay of `changes` may have computed other values than their writer, unless this is a new
// writer whose user has asked for that.
ErrorData FindValueError(const CatalogChanges &changes, bool is_writer);

} // namespace pailfs
