#include "patches/string_bounds.hpp"

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/storage/statistics/array_stats.hpp"
#include "duckdb/storage/statistics/list_stats.hpp"
#include "duckdb/storage/statistics/struct_stats.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

constexpr uint32_t BOUND_BYTES = StringStatsData::LEGACY_MAX_STRING_MINMAX_SIZE;

bool HasStrings(const LogicalType &type) {
	return TypeVisitor::Contains(
	    type, [](auto &field) { return BaseStatistics::GetStatsType(field) == StatisticsType::STRING_STATS; });
}

void RemoveBounds(BaseStatistics &statistics) {
	auto type = statistics.GetStatsType();
	if (type == StatisticsType::STRING_STATS) {
		StringStats::SetMin(statistics, string_t(""), StringStatsType::NO_STATS);
		StringStats::SetMax(statistics, string_t(""), StringStatsType::NO_STATS);
		// With a lower length, the stored placeholders of both bounds could count as exact values.
		if (StringStats::HasMaxStringLength(statistics) && StringStats::MaxStringLength(statistics) <= BOUND_BYTES) {
			StringStats::SetMaxStringLength(statistics, BOUND_BYTES + 1);
		}
	} else if (type == StatisticsType::LIST_STATS) {
		RemoveBounds(ListStats::GetChildStats(statistics));
	} else if (type == StatisticsType::ARRAY_STATS) {
		RemoveBounds(ArrayStats::GetChildStats(statistics));
	} else if (type == StatisticsType::STRUCT_STATS) {
		for (idx_t index = 0; index < StructType::GetChildCount(statistics.GetType()); index++) {
			RemoveBounds(StructStats::GetChildStats(statistics, index));
		}
	}
}

// Gives each segment's loaded maximum its stored length again. That would be wrong for merged statistics, whose maximum
// can have absorbed a longer one.
void PadSegmentMaxima(ColumnData &column) {
	auto type = BaseStatistics::GetStatsType(column.type);
	if (type == StatisticsType::STRING_STATS) {
		for (auto &segment : column.GetSegmentTree().Segments()) {
			lock_guard<mutex> guard(GetStatisticsLock(column));
			auto &statistics = segment.GetStatsMutable();
			if (StringStats::GetMaxType(statistics) == StringStatsType::TRUNCATED_STATS &&
			    StringStats::Max(statistics).size() < BOUND_BYTES) {
				auto maximum = StringStats::Max(statistics);
				maximum.resize(BOUND_BYTES);
				StringStats::SetMax(statistics, string_t(maximum), StringStatsType::TRUNCATED_STATS);
			}
		}
	} else if (type == StatisticsType::LIST_STATS) {
		PadSegmentMaxima(*GetListChild(column.Cast<ListColumnData>()));
	} else if (type == StatisticsType::ARRAY_STATS) {
		PadSegmentMaxima(*GetArrayChild(column.Cast<ArrayColumnData>()));
	} else if (type == StatisticsType::STRUCT_STATS) {
		for (auto &field : GetStructFields(column.Cast<StructColumnData>())) {
			PadSegmentMaxima(*field);
		}
	}
}

bool RemovesRows(const vector<shared_ptr<RowGroup>> &row_groups, const rust::Vec<Merge> &merges) {
	for (auto merge : merges) {
		for (auto index = merge.start; index < merge.end; index++) {
			if (row_groups[index]->GetCommittedRowCount() < row_groups[index]->count) {
				return true;
			}
		}
	}
	return std::any_of(row_groups.begin(), row_groups.end(),
	                   [](auto &row_group) { return row_group->GetCommittedRowCount() == 0; });
}

} // namespace

void CorrectStringBounds(DataTable &table, const vector<shared_ptr<RowGroup>> &row_groups,
                         const rust::Vec<Merge> &merges) {
	auto &database = table.GetAttached();
	auto version = StorageCompatibility::FromDatabase(database).storage_version;
	if (version >= StorageVersion::V2_0_0) {
		return;
	}
	auto can_reuse_metadata = Settings::Get<ExperimentalMetadataReuseSetting>(database.GetDatabase()) &&
	                          (version >= StorageVersion::V1_4_4 || !RemovesRows(row_groups, merges));
	vector<reference<RowGroup>> rewritten_row_groups;
	optional_ptr<RowGroup> reused_row_group;
	for (idx_t index = 0; index < row_groups.size(); index++) {
		auto &row_group = *row_groups[index];
		auto has_index = [&](auto merge) { return merge.start <= index && index < merge.end; };
		if (row_group.GetCommittedRowCount() == 0) {
			continue;
		}
		if (!can_reuse_metadata || row_group.GetColumnStartPointers().empty() ||
		    row_group.HasChanges(VisibilityBound::AllCommitted()) ||
		    std::any_of(merges.begin(), merges.end(), has_index)) {
			rewritten_row_groups.emplace_back(row_group);
		} else if (!reused_row_group) {
			reused_row_group = row_group;
		}
	}
	// DuckDB can reuse more row groups than predicted.
	auto unbounded_row_groups =
	    reused_row_group ? vector<reference<RowGroup>> {*reused_row_group} : rewritten_row_groups;
	auto &collection = *table.GetRowGroupCollection();
	for (idx_t index = 0; index < collection.GetTypes().size(); index++) {
		if (!HasStrings(collection.GetTypes()[index])) {
			continue;
		}
		for (RowGroup &row_group : rewritten_row_groups) {
			PadSegmentMaxima(row_group.GetRawColumnData(index));
		}
		for (RowGroup &row_group : unbounded_row_groups) {
			auto &column = row_group.GetRawColumnData(index);
			lock_guard<mutex> guard(GetStatisticsLock(column));
			RemoveBounds(GetRootStatistics(column)->statistics);
		}
	}
}

} // namespace pailfs
