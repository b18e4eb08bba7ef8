// Learns which columns queries read, and loads their metadata in a replica before any query needs it.
//
// DuckDB loads a column's metadata for each row group at its first use: a second for 160,000 row groups.
#pragma once

#include "common.hpp"
#include "duckdb/planner/operator/logical_get.hpp"

#include <chrono>
#include <map>

namespace pailfs {

class ColumnUsage {
public:
	using Clock = std::chrono::steady_clock;

	void RecordScan(const LogicalGet &scan);
	// Whether a replica that was last warmed up at `warmed_at` can lack a column in use.
	bool HasChangedSince(Clock::time_point warmed_at);
	// Loads the columns in use in each row group for which `reference` has loaded them. An index lookup reads many
	// columns of few row groups, so a column's use alone does not justify loading all of it.
	void WarmUpDatabase(AttachedDatabase &database, AttachedDatabase &reference, const WarmUp &warm_up);

private:
	vector<string> ListUsedColumns(TableCatalogEntry &table);

	mutex lock;
	// The last use of each column, by schema and table.
	std::map<std::pair<string, string>, std::map<string, Clock::time_point>> tables;
	Clock::time_point last_added_at;
};

} // namespace pailfs
