// Learns which indexes the commits modify all over, as random keys do, and loads those in parallel.
//
// A replay loads each index buffer at its first use, one at a time. After a checkpoint, 5,000 random keys need
// thousands of buffers, which the daemon has yet to download.
#pragma once

#include "common.hpp"

#include <chrono>
#include <map>

namespace pailfs {

// Only for the background thread, and for replicas that no transaction can reach.
class IndexUsage {
public:
	// Records the indexes of which the replays on `database` have modified a large share.
	void RecordReplay(AttachedDatabase &database);
	// Loads the recorded indexes. Ignores errors: a replay or a query that needs the buffer reports them.
	void PreloadIndexes(AttachedDatabase &database);

private:
	using Clock = std::chrono::steady_clock;

	// When each index was last recorded, by its qualified name.
	std::map<string, Clock::time_point> recorded_at;
};

} // namespace pailfs
