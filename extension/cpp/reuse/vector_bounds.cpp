#include "reuse/vector_bounds.hpp"

#include "duckdb/common/vector/flat_vector.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "reuse/vector_reader.hpp"
#include "tuning/row_blocks.hpp"

namespace pailfs {
namespace {

// Whether the values of `type` have the order of their integers. Those of TIMETZ do not.
bool IsOrderedInteger(const LogicalType &type) {
	auto is_integer = type.InternalType() == PhysicalType::INT32 || type.InternalType() == PhysicalType::INT64;
	return is_integer && (type.IsNumeric() || type.IsTemporal()) && type.id() != LogicalTypeId::TIME_TZ;
}

} // namespace

template <class INTEGER>
VectorBounds::Bounds VectorBounds::ComputeBounds(const Vector &values, idx_t row_count) {
	auto integers = FlatVector::GetData<INTEGER>(values);
	auto &validity = FlatVector::Validity(values);
	Bounds bounds;
	for (idx_t row = 0; row < row_count; row++) {
		if (validity.RowIsValid(row)) {
			bounds.min = MinValue<int64_t>(bounds.min, integers[row]);
			bounds.max = MaxValue<int64_t>(bounds.max, integers[row]);
		} else {
			bounds.has_null = true;
		}
	}
	return bounds;
}

std::shared_ptr<const VectorBounds> VectorBounds::FindBounds(ClientContext &context, const ReuseCache &cache,
                                                             RowGroup &row_group, const StorageIndex &column,
                                                             ReuseKey key) {
	if (auto known = cache.FindValue<VectorBounds>(key)) {
		return known;
	}
	auto &data = row_group.GetRawColumnData(column);
	auto type = data.type.InternalType();
	idx_t row_count = row_group.count;
	MissingBlocks missing;
	ListRangeBlocks(data, column, {0, row_count}, missing);
	if (!IsOrderedInteger(data.type) || !missing.GetBlocks().empty()) {
		return nullptr;
	}
	auto bounds = std::make_shared<VectorBounds>();
	VectorReader reader(context, data, VectorReader::Values::WITH_UPDATES);
	for (idx_t start = 0; start < row_count; start += STANDARD_VECTOR_SIZE) {
		auto count = MinValue<idx_t>(STANDARD_VECTOR_SIZE, row_count - start);
		auto &values = reader.ReadVector(count);
		bounds->vectors.push_back(type == PhysicalType::INT32 ? ComputeBounds<int32_t>(values, count)
		                                                      : ComputeBounds<int64_t>(values, count));
	}
	// Each commit gives the last row group another key.
	cache.InsertValue(key, bounds, sizeof(VectorBounds) + bounds->vectors.capacity() * sizeof(Bounds), true);
	return bounds;
}

BaseStatistics VectorBounds::MergeVectors(const LogicalType &type, idx_t first, idx_t end) const {
	Bounds merged;
	for (auto index = first; index < end; index++) {
		auto &bounds = vectors.at(index);
		merged = {MinValue(merged.min, bounds.min), MaxValue(merged.max, bounds.max),
		          merged.has_null || bounds.has_null};
	}
	auto statistics = BaseStatistics::CreateEmpty(type);
	if (merged.has_null) {
		statistics.SetHasNull();
	}
	if (merged.min > merged.max) {
		return statistics;
	}
	statistics.SetHasNoNull();
	for (auto value : {merged.min, merged.max}) {
		if (type.InternalType() == PhysicalType::INT32) {
			statistics.UpdateNumericStats<int32_t>(int32_t(value));
		} else {
			statistics.UpdateNumericStats<int64_t>(value);
		}
	}
	return statistics;
}

} // namespace pailfs
