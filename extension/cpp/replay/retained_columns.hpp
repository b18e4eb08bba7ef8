// Keeps the columns that a checkpoint of a volume has written until that checkpoint ends.
//
// A checkpoint's tasks share partial blocks, which refer to their segments. A task that fails destroys its columns, and
// another task's flush of such a block would then write to freed memory.
//
// Reproduction: journal/duckdb-faults/failed_checkpoint_corrupts_heap.py
#pragma once

#include "common.hpp"

namespace duckdb {
class ColumnData;
}

namespace pailfs {

class RetainedColumns {
public:
	// Makes the checkpoints of the volumes of `instance` add each new column to the list of their ReplayManager.
	static void RegisterHooks(DatabaseInstance &instance);

	void AddColumn(ColumnData &column);
	// To be called after a checkpoint. A failed one has ended its database, which then destroys this object.
	void ReleaseColumns();

private:
	mutex lock;
	vector<shared_ptr<ColumnData>> columns;
};

} // namespace pailfs
