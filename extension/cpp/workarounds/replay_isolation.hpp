// Keeps the failure of a replica's replay from invalidating the host's DuckDB instance.
//
// DuckDB invalidates the whole instance if a replayed commit fails half-way, as after a read error or when memory
// runs out. Only that replica is affected, and it is discarded. So invalidation takes no effect during a replay, and
// is withdrawn if the replay caused it. One that a statement of the host caused takes effect when that statement ends.
//
// Reproduction: journal/duckdb-faults/failed_replay_invalidates_instance.py
#pragma once

#include "adapter/instance_state.hpp"

namespace pailfs {

class ReplayIsolation {
public:
	// Throws if the instance is invalidated already.
	explicit ReplayIsolation(DatabaseInstance &instance);
	ReplayIsolation(const ReplayIsolation &) = delete;
	~ReplayIsolation();
	void RecordFailure(const ErrorData &error);
	static void RecordHostFailure(DatabaseInstance &instance, const ErrorData &error);

private:
	DatabaseInstance &instance;
	InstanceState &state;
};

} // namespace pailfs
