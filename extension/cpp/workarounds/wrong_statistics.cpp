#include "workarounds/wrong_statistics.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool ContainsType(const FunctionData &bind_data, idx_t column_index, LogicalTypeId type) {
	auto &table = bind_data.Cast<TableScanBindData>().table;
	return !IsVirtualColumn(column_index) &&
	       TypeVisitor::Contains(table.GetColumn(LogicalIndex(column_index)).Type(), type);
}

bool IsInfinite(const Value &bound) {
	return bound.type().id() == LogicalTypeId::DATE ? !Value::IsFinite(date_t(bound.GetValueUnsafe<int32_t>()))
	                                                : !Value::IsFinite(timestamp_t(bound.GetValueUnsafe<int64_t>()));
}

class CheckedPartition : public PartitionRowGroup {
public:
	explicit CheckedPartition(shared_ptr<PartitionRowGroup> partition) : partition(std::move(partition)) {
	}

	unique_ptr<BaseStatistics> GetColumnStatistics(const StorageIndex &column) override {
		return partition->GetColumnStatistics(column);
	}
	bool MinMaxIsExact(const StorageIndex &column) override {
		return partition->MinMaxIsExact(column) && !HasInfiniteBound(column);
	}
	bool HasPendingWrites() override {
		return partition->HasPendingWrites();
	}

private:
	bool HasInfiniteBound(const StorageIndex &column) {
		auto statistics = GetColumnStatistics(column);
		return statistics && statistics->GetType().IsTemporal() && NumericStats::HasMinMax(*statistics) &&
		       (IsInfinite(NumericStats::Min(*statistics)) || IsInfinite(NumericStats::Max(*statistics)));
	}

	const shared_ptr<PartitionRowGroup> partition;
};

// DuckDB adds its statistics callback only to a cast that no registered function has bound.
BoundCastInfo BindVariantCast(BindCastInput &input, const LogicalType &source, const LogicalType &target) {
	return target.id() == LogicalTypeId::VARIANT ? DefaultCasts::GetDefaultCastFunction(input, source, target)
	                                             : nullptr;
}

} // namespace

unique_ptr<BaseStatistics> GetReliableStatistics(ClientContext &context, TableFunctionGetStatisticsInput &input) {
	// The column's type, since `input` can select a field of it, with a cast.
	auto has_variant = ContainsType(*input.bind_data, input.column_index.GetPrimaryIndex(), LogicalTypeId::VARIANT);
	return has_variant ? nullptr : GetStockScan().statistics_extended(context, input);
}

bool HasReliableSegmentStatistics(const FunctionData &bind_data, idx_t column_index) {
	return !ContainsType(bind_data, column_index, LogicalTypeId::GEOMETRY);
}

void PreserveProjection(LogicalGet &scan) {
	for (auto &filter : scan.table_filters) {
		auto column_index = scan.GetColumnIndex(filter.GetIndex()).GetPrimaryIndex();
		if (!scan.projection_ids.empty() && !HasReliableSegmentStatistics(*scan.bind_data, column_index)) {
			scan.AddColumnId(COLUMN_IDENTIFIER_ROW_ID);
			return;
		}
	}
}

void DisableVariantCastStatistics(DatabaseInstance &instance) {
	// DuckDB tries the first function last, so the casts of other extensions keep their precedence.
	auto &functions = GetCastBinders(CastFunctionSet::Get(instance));
	functions.emplace(functions.begin(), BindVariantCast);
}

void MarkInfiniteBoundsInexact(vector<PartitionStatistics> &partitions) {
	for (auto &partition : partitions) {
		if (auto &row_group = partition.partition_row_group) {
			row_group = make_shared_ptr<CheckedPartition>(std::move(row_group));
		}
	}
}

} // namespace pailfs
