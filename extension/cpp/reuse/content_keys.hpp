// Identifies the base data of one column in one row group: its type, values and NULLs. A key covers neither replayed
// updates, nor deletes, nor row ids.
#pragma once

#include "duckdb/storage/table/row_group.hpp"
#include "pailfs-extension/src/reuse/bridge.rs.h"
#include "tuning/column_identities.hpp"

namespace pailfs {

struct ContentKey {
	ReuseKey key;
	// If true, `key` covers the row count. It is equal in all replicas of the attachment, and after each checkpoint
	// that has not rewritten this column. Otherwise it belongs to one replica, and stays the same while rows are
	// appended.
	bool is_stored;
};

// A handle to the keys of one replica. Safe to use from several threads.
class ContentKeys {
public:
	// Returns nullopt unless `database` is a reader's replica, without encryption.
	static std::optional<ContentKeys> FindKeys(AttachedDatabase &database);

	// Returns nullopt for a nested type, and if the daemon gives no digest. The first call for a stored column loads
	// its metadata and can ask the daemon, or returns nullopt if `may_read` is false.
	std::optional<ContentKey> FindKey(RowGroup &row_group, storage_t column, bool may_read = true) const;

private:
	explicit ContentKeys(ColumnIdentities &identities) : identities(identities) {
	}
	ReuseKey GetReplayedKey(ColumnData &column) const;

	ColumnIdentities &identities;
};

// Whether the checkpoint has `column` of `row_group`. Loads no metadata.
bool IsColumnStored(RowGroup &row_group, storage_t column);

// Whether a replay has updated a value or a NULL flag of `column`, whose type is not nested. Loads no metadata.
bool HasReplayedUpdates(RowGroup &row_group, storage_t column);

} // namespace pailfs
