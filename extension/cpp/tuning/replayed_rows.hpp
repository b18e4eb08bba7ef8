// What a replica does for the row groups that a replayed commit updates or deletes from.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

class ReplayedRows {
public:
	// Records the changes of `transaction` in the zones of its tables. To be called before its commit.
	explicit ReplayedRows(DuckTransaction &transaction);

	// Frees the buffer of 256 KiB that a delete allocates in each row group. To be called after the commit.
	void CompressDeletes(VisibilityBound lowest_bound) const;

private:
	vector<shared_ptr<RowGroup>> deleted_row_groups;
};

} // namespace pailfs
