#include "tuning/column_usage.hpp"

#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "private_members.hpp"
#include "workarounds/replay_manager.hpp"

namespace pailfs {
namespace {

// A column that no query has read for this long is not loaded again.
constexpr auto USAGE_TIMEOUT = std::chrono::minutes(10);
// A scan is recorded when it is planned, and loads its columns for up to this long afterwards.
constexpr auto LOAD_DURATION = std::chrono::seconds(10);
constexpr idx_t ROW_GROUPS_PER_STOP_CHECK = 1024;

std::pair<string, string> GetTableKey(TableCatalogEntry &table) {
	return {table.ParentSchema().name.GetIdentifierName(), table.name.GetIdentifierName()};
}

optional_idx FindStorageIndex(TableCatalogEntry &table, const string &name) {
	if (!table.ColumnExists(Identifier(name)) || table.GetColumn(Identifier(name)).Generated()) {
		return {};
	}
	return table.GetColumn(Identifier(name)).StorageOid();
}

void WarmUpTable(DuckTableEntry &table, DuckTableEntry &reference, const vector<string> &column_names,
                 const WarmUp &warm_up) {
	vector<std::pair<idx_t, idx_t>> column_indexes;
	for (auto &name : column_names) {
		auto index = FindStorageIndex(table, name);
		auto reference_index = FindStorageIndex(reference, name);
		if (index.IsValid() && reference_index.IsValid()) {
			column_indexes.emplace_back(index.GetIndex(), reference_index.GetIndex());
		}
	}
	auto row_groups = table.GetStorage().GetRowGroupCollection()->GetRowGroups();
	auto reference_groups = reference.GetStorage().GetRowGroupCollection()->GetRowGroups();
	auto reference_node = reference_groups->GetRootSegment();
	idx_t row_group_count = 0;
	for (auto node = row_groups->GetRootSegment(); node; node = row_groups->GetNextSegment(*node)) {
		if (row_group_count++ % ROW_GROUPS_PER_STOP_CHECK == 0 && warm_up.should_stop()) {
			return;
		}
		// A row group that is new, or that the reference holds in memory, has no flags.
		auto loaded_flags = reference_node ? GetLoadedFlags(reference_node->GetNode()).get() : nullptr;
		for (auto &[index, reference_index] : column_indexes) {
			if (!loaded_flags || loaded_flags[reference_index]) {
				node->GetNode().GetRawColumnData(index);
			}
		}
		reference_node = reference_node ? reference_groups->GetNextSegment(*reference_node) : nullptr;
	}
}

} // namespace

void ColumnUsage::RecordScan(const LogicalGet &scan) {
	auto now = Clock::now();
	lock_guard<mutex> guard(lock);
	auto &columns = tables[GetTableKey(*scan.GetTable())];
	for (auto &column : scan.GetColumnIds()) {
		if (column.IsVirtualColumn()) {
			continue;
		}
		auto &name = scan.GetTable()->GetColumn(LogicalIndex(column.GetPrimaryIndex())).Name();
		if (columns.insert_or_assign(name.GetIdentifierName(), now).second) {
			last_added_at = now;
		}
	}
}

bool ColumnUsage::HasChangedSince(Clock::time_point warmed_at) {
	lock_guard<mutex> guard(lock);
	return !tables.empty() && warmed_at < last_added_at + LOAD_DURATION;
}

vector<string> ColumnUsage::ListUsedColumns(TableCatalogEntry &table) {
	vector<string> names;
	lock_guard<mutex> guard(lock);
	auto entry = tables.find(GetTableKey(table));
	if (entry == tables.end()) {
		return names;
	}
	auto &columns = entry->second;
	for (auto column = columns.begin(); column != columns.end();) {
		if (Clock::now() > column->second + USAGE_TIMEOUT) {
			column = columns.erase(column);
		} else {
			names.push_back((column++)->first);
		}
	}
	return names;
}

void ColumnUsage::WarmUpDatabase(AttachedDatabase &database, AttachedDatabase &reference, const WarmUp &warm_up) {
	std::map<std::pair<string, string>, std::reference_wrapper<DuckTableEntry>> reference_tables;
	for (auto &table : ListCommittedTables(reference)) {
		reference_tables.emplace(GetTableKey(table.get()), table);
	}
	for (auto &table : ListCommittedTables(database)) {
		auto reference_table = reference_tables.find(GetTableKey(table.get()));
		auto column_names = ListUsedColumns(table.get());
		if (reference_table != reference_tables.end() && !column_names.empty()) {
			WarmUpTable(table, reference_table->second, column_names, warm_up);
		}
	}
	// Forgets dropped tables.
	lock_guard<mutex> guard(lock);
	for (auto entry = tables.begin(); entry != tables.end();) {
		entry = reference_tables.count(entry->first) ? std::next(entry) : tables.erase(entry);
	}
}

} // namespace pailfs
