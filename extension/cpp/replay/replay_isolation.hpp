// Keeps the failure of a commit in one pailfs database from invalidating the host's DuckDB instance.
//
// DuckDB invalidates the whole instance if a commit fails half-way, as after a read error or when memory runs out. Only
// that database is affected: a replica is discarded, and a writer fails. So an invalidation takes no effect during such
// a commit, and is withdrawn if the commit fails. One that a statement of the host may have caused takes effect when
// that statement ends. journal/commit-failures.md explains why DuckDB's API cannot do this.
//
// Reproduction: journal/duckdb-faults/failed_replay_invalidates_instance.py
#pragma once

#include "common/instance_state.hpp"

namespace pailfs {

// Whether a commit that fails with `type` has only been refused.
bool IsConflict(ExceptionType type);

class InvalidationMask {
public:
	explicit InvalidationMask(DatabaseInstance &instance);
	InvalidationMask(const InvalidationMask &) = delete;
	~InvalidationMask();
	// To be called once the commit has failed. Returns whether it had invalidated the instance.
	bool WithdrawInvalidation();

private:
	DatabaseInstance &instance;
	InstanceState &state;
};

// Keeps DuckDB from refusing `database` after a failed checkpoint. It would also fail the COMMIT of each transaction
// that has only read it, even after saving that. The caller must refuse later changes itself.
void MaskInvalidation(AttachedDatabase &database);

// Whether a checkpoint of `database` has failed half-way, with or without a mask.
bool HasFailedCheckpoint(AttachedDatabase &database);

// Lets the failures of `context` invalidate the instance in spite of a mask.
void RegisterInvalidationObserver(ClientContext &context);

} // namespace pailfs
