// Reads and merges DuckDB's statistics for the zones of one table. `pailfs_duckdb::zones` decides which are valid.
#pragma once

#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "tuning/metadata_stream.hpp"
#include "tuning/zone_statistics.hpp"

namespace pailfs {

// This class is not thread-safe.
class ZoneReader : public ZoneSource {
public:
	ZoneReader(const TableZones &zones, RowGroupCollection &collection);

	// Whether zones have statistics for `column`.
	bool HasStatistics(const StorageIndex &column) const;
	// Returns null only if `may_read` is false, and the statistics of a zone of the span `id` have not been read.
	std::shared_ptr<const MergedStatistics> FindStatistics(idx_t id, const StorageIndex &column, bool may_read);
	// As FindStatistics, without the extremes.
	std::shared_ptr<const BaseStatistics> FindBounds(idx_t id, const StorageIndex &column, bool may_read);
	// Returns the rows of the span `id` that `transaction` sees, unless that needs a read.
	optional_idx CountRows(idx_t id, TransactionData transaction);
	SegmentNode<RowGroup> &GetNode(idx_t row_group) const;
	// Returns the index of the first row group that is in no zone.
	idx_t GetTailIndex() const;

	std::shared_ptr<ZoneStatistics> ReadStored(uint64_t first, uint64_t end, size_t column) const override;
	std::shared_ptr<ZoneStatistics> ReadLive(uint64_t row_group, size_t column) const override;
	std::shared_ptr<ZoneStatistics> MergeStatistics(const ZoneStatistics &left,
	                                                const ZoneStatistics &right) const override;
	int64_t CountVisibleRows(uint64_t first, uint64_t end) const override;

	const TableZones &zones;
	RowGroupCollection &collection;
	const shared_ptr<RowGroupSegmentTree> tree;

private:
	// Returns `fallback` after an exception, which must not pass through Rust, and keeps it for RethrowError.
	template <class RESULT, class FUNCTION>
	RESULT CatchError(RESULT fallback, FUNCTION function) const;
	void RethrowError();

	mutable MetadataStream stream;
	mutable std::exception_ptr error;
	mutable idx_t load_count = 0;
	std::optional<TransactionData> counting_transaction;
};

} // namespace pailfs
