#include "tuning/stored_indexes.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"
#include "tuning/delta_index.hpp"
#include "tuning/index_buffers.hpp"

namespace pailfs {
namespace {

vector<shared_ptr<IndexEntry>> ListDeltasOnColumn(DataTable &table, idx_t column) {
	vector<shared_ptr<IndexEntry>> entries;
	for (auto entry : table.GetDataTableInfo()->GetIndexes().IndexEntries()) {
		auto entry_lock = GetEntryLock(*entry).GetSharedLock();
		auto delta = DeltaIndex::FindDelta(*entry);
		if (delta && delta->UnboundExpressionCount() == 1 && delta->GetColumnIds() == vector<column_t> {column}) {
			entries.push_back(entry);
		}
	}
	return entries;
}

// Returns whether `column` ascends through a sample of the row groups. A wrong result costs only time.
bool IsColumnOrdered(RowGroupCollection &row_groups, idx_t column) {
	Value previous_max;
	for (auto index : list_order_samples(row_groups.GetRowGroupCount())) {
		auto statistics = row_groups.GetRowGroup(NumericCast<int64_t>(index))->GetStatistics(column);
		if (statistics->GetStatsType() != StatisticsType::NUMERIC_STATS || !NumericStats::HasMinMax(*statistics) ||
		    (!previous_max.IsNull() && NumericStats::Min(*statistics) <= previous_max)) {
			return false;
		}
		previous_max = NumericStats::Max(*statistics);
	}
	return true;
}

idx_t CountBuffers(const IndexStorageInfo &info) {
	idx_t buffer_count = 0;
	for (auto &allocator : info.allocator_infos) {
		buffer_count += allocator.buffer_ids.size();
	}
	return buffer_count;
}

// Requires the exclusive lock of `entry`.
void UnloadBuffers(IndexEntry &entry) {
	if (auto &stored_index = GetScannedDelta(GetDeltas(entry))) {
		UnloadIndexBuffers(stored_index->Cast<ART>());
	}
}

} // namespace

void BuildIndexIfNeeded(DataTable &table, IndexEntry &entry) {
	auto entry_lock = GetEntryLock(entry).GetSharedLock();
	auto delta = DeltaIndex::FindDelta(entry);
	if (!delta || !delta->stored_info || delta->has_ordered_key) {
		return;
	}
	auto is_replaceable = is_index_large(CountBuffers(*delta->stored_info)) &&
	                      delta->unbound_expressions[0]->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
	entry_lock.reset();
	if (is_replaceable && IsColumnOrdered(*table.GetRowGroupCollection(), delta->GetColumnIds()[0])) {
		delta->has_ordered_key = true;
		return;
	}
	entry_lock = GetEntryLock(entry).GetExclusiveLock();
	delta->BuildStoredIndex(entry);
}

void StoredIndexes::PrepareScan(ClientContext &context, const TableFunctionInitInput &input) {
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	auto position = FindOnlyFilter(input);
	if (!position.IsValid()) {
		return;
	}
	auto column = table.GetStorageIndex(input.column_indexes[position.GetIndex()]).GetPrimaryIndex();
	for (auto &entry : ListDeltasOnColumn(table.GetStorage(), column)) {
		BuildIndexIfNeeded(table.GetStorage(), *entry);
		if (RecordLookup(BufferManager::GetBufferManager(context), entry)) {
			auto entry_lock = GetEntryLock(*entry).GetExclusiveLock();
			UnloadBuffers(*entry);
		}
	}
}

bool StoredIndexes::RecordLookup(BufferManager &buffer_manager, const shared_ptr<IndexEntry> &entry) {
	lock_guard<mutex> guard(lock);
	auto [own_index, is_new] = used_indexes.try_emplace(entry->GetIndexOid(), UsedIndex {entry});
	auto index_bytes = GetIndexBytes(buffer_manager);
	min_index_bytes = MinValue(min_index_bytes, index_bytes);
	auto should_unload = should_unload_indexes(index_bytes - min_index_bytes, buffer_manager.GetMaxMemory());
	for (auto used = used_indexes.begin(); (is_new || should_unload) && used != used_indexes.end();) {
		auto used_entry = used->second.entry.lock();
		if (used_entry && should_unload) {
			// A lookup holds the lock while it waits for the bucket.
			auto entry_lock = GetEntryLock(*used_entry).TryGetExclusiveLock();
			used->second.needs_unload = !entry_lock;
			if (entry_lock) {
				UnloadBuffers(*used_entry);
			}
		}
		used = used_entry ? std::next(used) : used_indexes.erase(used);
	}
	if (should_unload) {
		min_index_bytes = GetIndexBytes(buffer_manager);
	}
	return std::exchange(own_index->second.needs_unload, false);
}

} // namespace pailfs
