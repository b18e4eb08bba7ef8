#include "reuse/equality_warm_up.hpp"

#include "common/optional_values.hpp"
#include "common/tables.hpp"
#include "duckdb/main/connection.hpp"
#include "reuse/content_keys.hpp"
#include "reuse/equality_entries.hpp"
#include "tuning/row_blocks.hpp"
#include "tuning/table_names.hpp"
#include "tuning/tuned_catalog.hpp"

#include <map>
#include <set>

namespace pailfs {
namespace {

// A build takes about 1 ms, and downloads one column of one row group.
constexpr idx_t MAX_BUILD_COUNT = 512;
// Scans have not shown yet that they use appended row groups, so only this many of the last ones get entries.
constexpr idx_t MAX_APPENDED_ROW_GROUP_COUNT = 8;

struct Build {
	RowGroup &row_group;
	StorageIndex column;
	// They are equal for an index.
	ReuseKey key, index_key;
};

// Returns the row id after the last checkpointed row.
idx_t FindStoredEnd(RowGroupCollection &rows) {
	auto tree = rows.GetRowGroups();
	for (auto index = int64_t(tree->GetSegmentCount()) - 1; index >= 0; index--) {
		if (auto &node = *tree->GetSegmentByIndex(index); IsColumnStored(node.GetNode(), 0)) {
			return node.GetRowEnd();
		}
	}
	return 0;
}

std::map<string, reference<RowGroupCollection>> ListRowsByTableName(AttachedDatabase &replica) {
	std::map<string, reference<RowGroupCollection>> tables;
	for (DuckTableEntry &table : ListCommittedTables(replica)) {
		tables.emplace(GetQualifiedName(table), *table.GetStorage().GetRowGroupCollection());
	}
	return tables;
}

// The entries that a new replica lacks. Usage only selects them: their keys and values come from that replica.
class BuildList {
public:
	BuildList(AttachedDatabase &replica, ContentKeys content_keys, const WarmUp &warm_up)
	    : replica(replica), content_keys(content_keys), cache(replica.GetDatabase(), Lever::EQUALITY),
	      warm_up(warm_up) {
	}

	void AddTable(RowGroupCollection &old_rows, RowGroupCollection &new_rows, const rust::Vec<UsedEntry> &entries) {
		auto old_end = FindStoredEnd(old_rows), new_end = FindStoredEnd(new_rows);
		auto row_group_size = new_rows.GetRowGroupSize();
		auto first_appended_row =
		    MaxValue(old_end, new_end - MinValue(new_end, MAX_APPENDED_ROW_GROUP_COUNT * row_group_size));
		for (auto &entry : entries) {
			// An evicted entry has lost against the others.
			if (!cache.FindValue<ReusedValue>({entry.key_high, entry.key_low})) {
				continue;
			}
			// The last row group can be too small for an index, so the one before it counts too.
			if (entry.end_row + row_group_size > old_end) {
				AddRows(new_rows, {first_appended_row, new_end}, entry);
			}
			AddRows(new_rows, {entry.first_row, MinValue<idx_t>(entry.end_row, new_end)}, entry);
		}
	}

	void RunBuilds() const {
		if (builds.empty() || warm_up.should_stop()) {
			return;
		}
		auto connection = Connection::CreateInternal(replica.GetDatabase());
		auto &context = *connection.context;
		MissingBlocks::PrefetchInRounds(context, replica, [&](MissingBlocks &missing) {
			for (auto &[row_group, column, key, index_key] : builds) {
				ListRangeBlocks(row_group.GetRawColumnData(column), column, {0, row_group.count}, missing);
			}
		});
		// The current replica still needs its own entries.
		auto remaining_bytes = GetReuseLimit(replica.GetDatabase()) / 2;
		for (auto build = builds.begin(); build != builds.end() && remaining_bytes > 0 && !warm_up.should_stop();
		     build++) {
			remaining_bytes -= MinValue(remaining_bytes, RunBuild(context, *build));
		}
	}

private:
	void AddRows(RowGroupCollection &collection, RowRange rows, const UsedEntry &entry) {
		while (rows.start < rows.end && builds.size() < MAX_BUILD_COUNT && !warm_up.should_stop()) {
			auto node = FindRowGroup(collection, rows.start);
			if (!node) {
				return;
			}
			AddRowGroup(node->GetNode(), entry);
			rows.start = node->GetRowEnd();
		}
	}

	void AddRowGroup(RowGroup &row_group, const UsedEntry &entry) {
		// The table can have been altered since the use.
		auto find_key = [&](storage_t column) {
			return IsColumnStored(row_group, column) ? content_keys.FindKey(row_group, column) : std::nullopt;
		};
		auto key_content = find_key(entry.key_column), content = find_key(entry.column);
		if (!key_content || !content) {
			return;
		}
		auto index_key = ComputeIndexKey(key_content->key, row_group.count);
		auto key = entry.column == entry.key_column ? index_key : ComputeCopyKey(index_key, content->key);
		if (!cache.FindValue<ReusedValue>(key) && listed_keys.emplace(key.high, key.low).second) {
			builds.push_back({row_group, StorageIndex(entry.column), key, index_key});
		}
	}

	// Returns the bytes that it has produced.
	idx_t RunBuild(ClientContext &context, const Build &build) const {
		IndexEntryPointer index;
		if (build.key != build.index_key) {
			index = cache.FindValue<EqualityEntry<RowIndex>>(build.index_key);
			if (!index || !index->value) {
				return 0;
			}
		}
		auto bytes = BuildEqualityEntry(context, cache, build.key, build.row_group.GetRawColumnData(build.column),
		                                build.row_group.count, index ? &*GetPresentValue(index->value) : nullptr);
		// A full cache first evicts the entries that have never been found.
		cache.FindValue<ReusedValue>(build.key);
		return bytes;
	}

	AttachedDatabase &replica;
	const ContentKeys content_keys;
	const ReuseCache cache;
	const WarmUp &warm_up;
	vector<Build> builds;
	std::set<std::pair<uint64_t, uint64_t>> listed_keys;
};

} // namespace

void PrepareEqualityEntries(AttachedDatabase &source, AttachedDatabase &target, const WarmUp &warm_up) {
	auto used_tables = (*TunedCatalog::FindCatalog(target)->entry_usage)->take_used_entries();
	auto content_keys = ContentKeys::FindKeys(target);
	if (used_tables.empty() || !content_keys) {
		return;
	}
	try {
		auto old_tables = ListRowsByTableName(source), new_tables = ListRowsByTableName(target);
		BuildList builds(target, *content_keys, warm_up);
		for (auto &[name, entries] : used_tables) {
			auto old_rows = old_tables.find(string(name)), new_rows = new_tables.find(string(name));
			if (old_rows != old_tables.end() && new_rows != new_tables.end()) {
				builds.AddTable(old_rows->second, new_rows->second, entries);
			}
		}
		builds.RunBuilds();
	} catch (std::exception &) {
		return;
	}
}

} // namespace pailfs
