// The minimum and the maximum of each vector of a column, with which a window's edge is a vector and not a row group.
#pragma once

#include "duckdb/storage/table/row_group.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {

class VectorBounds : public ReusedValue {
public:
	// Returns null unless `column` of `row_group` has integers of 4 or 8 bytes, such as times, and the bounds are
	// cached or its blocks are in memory. `key` identifies its values and their number.
	static std::shared_ptr<const VectorBounds> FindBounds(ClientContext &context, const ReuseCache &cache,
	                                                      RowGroup &row_group, const StorageIndex &column,
	                                                      ReuseKey key);

	// Returns statistics for the vectors from `first` to before `end`, with their deleted rows.
	BaseStatistics MergeVectors(const LogicalType &type, idx_t first, idx_t end) const;

private:
	// `min` exceeds `max` if all values are NULL.
	struct Bounds {
		int64_t min = INT64_MAX;
		int64_t max = INT64_MIN;
		bool has_null = false;
	};

	template <class INTEGER>
	static Bounds ComputeBounds(const Vector &values, idx_t row_count);

	std::vector<Bounds> vectors;
};

} // namespace pailfs
