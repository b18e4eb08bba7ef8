#include "tuning/zone_partitions.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/function/partition_stats.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/zone_reader.hpp"

namespace pailfs {
namespace {

class RegionPartition : public PartitionRowGroup {
public:
	RegionPartition(ClientContext &context, std::shared_ptr<ZoneReader> reader, idx_t id)
	    : context(context), reader(std::move(reader)), id(id), span(this->reader->zones.get_span(id)) {
	}

	unique_ptr<BaseStatistics> GetColumnStatistics(const StorageIndex &column) override {
		if (!reader->HasStatistics(column)) {
			return nullptr;
		}
		context.InterruptCheck();
		reader->zones.record_use(id, column.GetPrimaryIndex(), false);
		return reader->FindStatistics(id, column, true)->statistics.ToUnique();
	}
	bool MinMaxIsExact(const StorageIndex &column) override {
		return !span.has_deletes && reader->HasStatistics(column) &&
		       reader->FindStatistics(id, column, true)->has_all_bounds;
	}
	bool HasPendingWrites() override {
		return span.has_deletes || span.has_updates;
	}

private:
	ClientContext &context;
	const std::shared_ptr<ZoneReader> reader;
	const idx_t id;
	const ZoneSpan span;
};

} // namespace

vector<PartitionStatistics> ListPartitions(ClientContext &context, GetPartitionStatsInput &input) {
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	auto zones = ReplicaZones::FindZones(table);
	if (!zones) {
		return GetStockScan().get_partition_stats(context, input);
	}
	TransactionData transaction(DuckTransaction::Get(context, table.ParentCatalog()));
	auto reader = std::make_shared<ZoneReader>(*zones, *table.GetStorage().GetRowGroupCollection());
	vector<PartitionStatistics> partitions;
	for (auto id = zones->get_first_region(); id < zones->get_end_region(); id++) {
		auto span = zones->get_span(id);
		auto visible_count = reader->CountRows(id, transaction);
		auto &partition = partitions.emplace_back();
		partition.row_start = span.first_row;
		partition.count = visible_count.IsValid() ? visible_count.GetIndex() : span.row_count;
		partition.count_type = visible_count.IsValid() ? CountType::COUNT_EXACT : CountType::COUNT_APPROXIMATE;
		partition.partition_row_group = make_shared_ptr<RegionPartition>(context, reader, id);
	}
	for (auto index = reader->GetTailIndex(), end = reader->tree->GetSegmentCount(); index < end; index++) {
		partitions.push_back(RowGroup::GetPartitionStats(reader->GetNode(index), transaction));
	}
	return partitions;
}

} // namespace pailfs
