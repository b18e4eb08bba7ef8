// What one replica keeps to identify the data of its columns. See reuse/content_keys.hpp.
#pragma once

#include "common.hpp"
#include "pailfs-extension/src/content_keys/bridge.rs.h"

#include <optional>

namespace duckdb {
class ColumnData;
} // namespace duckdb

namespace pailfs {

struct ColumnIdentities {
	struct ReplayedColumn {
		// Expires when the address of the column can be reused.
		weak_ptr<ColumnData> column;
		uint64_t high = 0, low = 0;
	};

	// Absent in a writer's trial, and if the WAL is opaque.
	std::optional<rust::Box<CheckpointKeys>> checkpoint;
	// Guards `replayed_columns`, which has the keys of columns that are not checkpointed.
	mutex lock;
	unordered_map<const ColumnData *, ReplayedColumn> replayed_columns;
};

} // namespace pailfs
