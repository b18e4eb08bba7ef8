// Frees the buffer of 256 KiB that a replayed delete allocates in each row group.
#pragma once

#include "common.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

class ReplayedDeletes {
public:
	// Lists the row groups that `transaction` deletes from. To be called before its commit.
	explicit ReplayedDeletes(DuckTransaction &transaction);

	// To be called after the commit.
	void CompressDeletes(VisibilityBound lowest_bound) const;

private:
	vector<shared_ptr<RowGroup>> row_groups;
};

} // namespace pailfs
