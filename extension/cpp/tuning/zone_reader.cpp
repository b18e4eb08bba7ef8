#include "tuning/zone_reader.hpp"

#include "duckdb/function/partition_stats.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "tuning/metadata_blocks.hpp"

namespace pailfs {

using SharedStatistics = std::shared_ptr<ZoneStatistics>;

// Each load can read a metadata block, so this bounds the peak of a warm-up.
constexpr idx_t LOADS_PER_UNLOAD = 64;

ZoneReader::ZoneReader(const TableZones &zones, RowGroupCollection &collection)
    : zones(zones), collection(collection), tree(collection.GetRowGroups()), stream(collection.GetBlockManager()) {
}

template <class RESULT, class FUNCTION>
RESULT ZoneReader::CatchError(RESULT fallback, FUNCTION function) const {
	try {
		return function();
	} catch (...) {
		error = std::current_exception();
		return fallback;
	}
}

void ZoneReader::RethrowError() {
	if (error) {
		std::rethrow_exception(std::exchange(error, nullptr));
	}
}

bool ZoneReader::HasStatistics(const StorageIndex &column) const {
	if (column.IsRowIdColumn() || column.IsRowNumberColumn() || column.IsPushdownExtract()) {
		return false;
	}
	auto kind = BaseStatistics::GetStatsType(collection.GetTypes()[column.GetPrimaryIndex()]);
	return kind == StatisticsType::NUMERIC_STATS || kind == StatisticsType::STRING_STATS;
}

std::shared_ptr<const MergedStatistics> ZoneReader::FindStatistics(idx_t id, const StorageIndex &column,
                                                                   bool may_read) {
	auto statistics = zones.find_statistics(id, column.GetPrimaryIndex(), may_read, *this);
	RethrowError();
	return std::static_pointer_cast<const MergedStatistics>(statistics);
}

std::shared_ptr<const BaseStatistics> ZoneReader::FindBounds(idx_t id, const StorageIndex &column, bool may_read) {
	auto merged = FindStatistics(id, column, may_read);
	return {merged, merged ? &merged->statistics : nullptr};
}

optional_idx ZoneReader::CountRows(idx_t id, TransactionData transaction) {
	counting_transaction.emplace(transaction);
	auto count = zones.count_visible_rows(id, *this);
	RethrowError();
	return count < 0 ? optional_idx() : idx_t(count);
}

SegmentNode<RowGroup> &ZoneReader::GetNode(idx_t row_group) const {
	return *tree->GetSegmentByIndex(NumericCast<int64_t>(row_group));
}

idx_t ZoneReader::GetTailIndex() const {
	return zones.get_span(zones.get_end_region() - 1).end_row_group;
}

SharedStatistics ZoneReader::ReadStored(uint64_t first, uint64_t end, size_t column) const {
	return CatchError<SharedStatistics>(nullptr, [&] {
		vector<BaseStatistics> row_groups;
		for (auto index = first; index < end; index++) {
			// Replicas share the result, so read the stored metadata: a loaded column can have replayed updates.
			stream.SeekPointer(GetNode(index).GetNode().GetColumnStartPointers()[column]);
			auto data = ColumnData::Deserialize(collection.GetBlockManager(), collection.GetTableInfo(), column, stream,
			                                    collection.GetTypes()[column]);
			row_groups.push_back(data->GetStatisticsRef().Copy());
		}
		return MergedStatistics::SummarizeZone(row_groups);
	});
}

SharedStatistics ZoneReader::ReadLive(uint64_t row_group, size_t column) const {
	return CatchError<SharedStatistics>(nullptr, [&] {
		if (++load_count % LOADS_PER_UNLOAD == 0) {
			UnloadMetadataBlocks(collection.GetAttached());
		}
		return std::make_shared<MergedStatistics>(*GetNode(row_group).GetNode().GetStatistics(column));
	});
}

SharedStatistics ZoneReader::MergeStatistics(const ZoneStatistics &left, const ZoneStatistics &right) const {
	return CatchError<SharedStatistics>(nullptr, [&] {
		return MergedStatistics::Merge(static_cast<const MergedStatistics &>(left),
		                               static_cast<const MergedStatistics &>(right));
	});
}

int64_t ZoneReader::CountVisibleRows(uint64_t first, uint64_t end) const {
	return CatchError<int64_t>(-1, [&]() -> int64_t {
		idx_t count = 0;
		for (auto index = first; index < end; index++) {
			auto partition = RowGroup::GetPartitionStats(GetNode(index), counting_transaction.value());
			if (partition.count_type != CountType::COUNT_EXACT) {
				return -1;
			}
			count += partition.count;
		}
		return NumericCast<int64_t>(count);
	});
}

} // namespace pailfs
