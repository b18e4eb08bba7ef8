#include "tuning/index_usage.hpp"

#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/execution/index/fixed_size_allocator.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"
#include "workarounds/replay_manager.hpp"

#include <future>

namespace pailfs {
namespace {

constexpr auto USAGE_TIMEOUT = std::chrono::minutes(10);
// An index is recorded once replays have modified this many of its stored buffers, and this share of them.
constexpr idx_t MIN_MODIFIED_COUNT = 32;
constexpr double MIN_MODIFIED_SHARE = 0.25;
// DuckDB cannot evict a loaded buffer, and two replicas load it. This is the share of `memory_limit` for one.
constexpr double MAX_MEMORY_SHARE = 0.25;
// The threads mostly wait for the bucket.
constexpr idx_t MAX_THREAD_COUNT = 64;

using BufferList = vector<reference<FixedSizeBuffer>>;

// Returns the buffers that come from the checkpoint, for each bound ART index by its qualified name.
std::map<string, BufferList> ListStoredBuffers(AttachedDatabase &database) {
	std::map<string, BufferList> indexes;
	for (auto &table : ListCommittedTables(database)) {
		auto prefix = table.get().ParentSchema().name.GetIdentifierName() + "." + table.get().name.GetIdentifierName();
		for (auto entry : table.get().GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
			if (entry->GetBindState() != IndexBindState::BOUND || entry->GetIndexType() != ART::TYPE_NAME) {
				continue;
			}
			auto &buffers = indexes[prefix + "." + entry->GetName().GetIdentifierName()];
			auto index = entry->GetReadHandle<ART>();
			for (auto &allocator : *index->allocators) {
				for (auto &[id, buffer] : GetBuffers(*allocator)) {
					if (GetStoredBlock(*buffer).IsValid()) {
						buffers.push_back(*buffer);
					}
				}
			}
		}
	}
	return indexes;
}

void LoadBuffers(const BufferList &buffers) {
	atomic<idx_t> next_index {0};
	auto load_buffers = [&] {
		for (idx_t index = next_index++; index < buffers.size(); index = next_index++) {
			SegmentHandle handle(buffers[index], 0);
		}
	};
	// A future waits for its thread when it is destroyed, and discards the exception that ended it.
	vector<std::future<void>> futures;
	try {
		while (futures.size() < MinValue<idx_t>(buffers.size(), MAX_THREAD_COUNT)) {
			futures.push_back(std::async(std::launch::async, load_buffers));
		}
	} catch (std::system_error &) { // NOLINT(bugprone-empty-catch): the threads that have started do the work.
	}
}

} // namespace

void IndexUsage::RecordReplay(AttachedDatabase &database) {
	for (auto &[name, buffers] : ListStoredBuffers(database)) {
		auto modified_count = NumericCast<idx_t>(std::count_if(
		    buffers.begin(), buffers.end(), [](FixedSizeBuffer &buffer) { return GetDirtyFlag(buffer); }));
		if (modified_count >= MIN_MODIFIED_COUNT &&
		    double(modified_count) >= MIN_MODIFIED_SHARE * double(buffers.size())) {
			recorded_at[name] = Clock::now();
		}
	}
	for (auto entry = recorded_at.begin(); entry != recorded_at.end();) {
		entry = Clock::now() > entry->second + USAGE_TIMEOUT ? recorded_at.erase(entry) : std::next(entry);
	}
}

void IndexUsage::PreloadIndexes(AttachedDatabase &database) {
	if (recorded_at.empty()) {
		return;
	}
	auto max_bytes = MAX_MEMORY_SHARE * double(BufferManager::GetBufferManager(database.GetDatabase()).GetMaxMemory());
	auto remaining_count = idx_t(max_bytes) / database.GetStorageManager().GetBlockManager().GetBlockAllocSize();
	BufferList missing_buffers;
	for (auto &[name, buffers] : ListStoredBuffers(database)) {
		if (recorded_at.count(name) && buffers.size() <= remaining_count) {
			remaining_count -= buffers.size();
			std::copy_if(buffers.begin(), buffers.end(), std::back_inserter(missing_buffers),
			             [](FixedSizeBuffer &buffer) { return !GetPinnedBuffer(buffer).IsValid(); });
		}
	}
	// In file order, the daemon's read-ahead merges the downloads.
	std::sort(missing_buffers.begin(), missing_buffers.end(), [](FixedSizeBuffer &left, FixedSizeBuffer &right) {
		return GetStoredBlock(left).block_id < GetStoredBlock(right).block_id;
	});
	LoadBuffers(missing_buffers);
}

} // namespace pailfs
