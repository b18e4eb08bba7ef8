// Limits the bytes that a checkpoint merges into new row groups, because no commit can start meanwhile. DuckDB's only
// limit is a table's row group size, so that is reduced for the duration of the checkpoint. See journal/merge-limit.md.
//
// Invariant: the size changes only under DuckDB's exclusive vacuum lock, which excludes every INSERT.
#pragma once

#include "common.hpp"
#include "duckdb/storage/storage_extension.hpp"
#include "tuning/checkpoint_prefetch.hpp"

namespace pailfs {

// A base class of a writer's catalog.
struct ClosingCatalog {
	virtual ~ClosingCatalog() = default;
	// Precedes the last checkpoint. Can call `run_checkpoint` on any thread, and must then make the next method return
	// true.
	virtual void BeginClose(const std::function<void()> &run_checkpoint) = 0;
	// Whether the close must omit its checkpoint. Every commit is saved without it.
	virtual bool ShouldSkipLastCheckpoint() const = 0;
};

// Also starts the downloads of each checkpoint. DuckDB calls both methods for the checkpoint of a DETACH too.
class MergeLimitExtension : public StorageExtension {
public:
	// Gets each table before the checkpoint, with its row groups, and the ranges of those that will be merged.
	using TablePreparation = void (*)(DataTable &, const RowGroupList &, const rust::Vec<Merge> &);

	explicit MergeLimitExtension(TablePreparation prepare_table) : prepare_table(prepare_table) {
	}
	void OnCheckpointStart(AttachedDatabase &database, CheckpointOptions options) override;
	void OnCheckpointEnd(AttachedDatabase &database, CheckpointOptions options) override;

private:
	// Returns whether DuckDB writes the checkpoint.
	bool PrepareCheckpoint(AttachedDatabase &database, const CheckpointOptions &options) const;

	const TablePreparation prepare_table;
};

} // namespace pailfs
