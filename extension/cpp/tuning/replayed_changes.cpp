#include "tuning/replayed_changes.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "pailfs-extension/src/changes/bridge.rs.h"
#include "tuning/change_keys.hpp"
#include "tuning/changed_definitions.hpp"

#include <chrono>
#include <numeric>

namespace pailfs {
namespace {

using Clock = std::chrono::steady_clock;

// A larger group of rows gets no keys.
constexpr idx_t MAX_ROW_COUNT = 1 << 16;
// No fetch of keys starts later than this after the end of a replay, so that cache misses delay no version for long.
constexpr std::chrono::milliseconds FETCH_TIMEOUT {50};

struct TableChanges {
	idx_t first_appended_row = 0;
	// Each list stops growing once it exceeds MAX_ROW_COUNT.
	vector<row_t> deleted_rows;
	vector<row_t> updated_rows;
	std::set<uint64_t> updated_columns;
};

template <class GET_OFFSET>
void AddRowIds(vector<row_t> &row_ids, idx_t first_row, idx_t count, GET_OFFSET get_offset) {
	for (idx_t index = 0; index < count && row_ids.size() <= MAX_ROW_COUNT; index++) {
		row_ids.push_back(NumericCast<row_t>(first_row + get_offset(index)));
	}
}

// Returns the keys of each of `columns` in turn, or nothing if there are too many rows or `deadline` has passed.
vector<int64_t> FetchKeys(DataTable &table, const vector<uint64_t> &columns, vector<row_t> &row_ids,
                          Clock::time_point deadline) {
	if (columns.empty() || row_ids.size() > MAX_ROW_COUNT) {
		return {};
	}
	std::sort(row_ids.begin(), row_ids.end());
	row_ids.erase(std::unique(row_ids.begin(), row_ids.end()), row_ids.end());
	auto &collection = *table.GetRowGroupCollection();
	vector<StorageIndex> column_ids;
	vector<LogicalType> types;
	for (auto column : columns) {
		column_ids.emplace_back(column);
		types.push_back(collection.GetTypes()[column]);
	}
	DataChunk chunk;
	chunk.Initialize(Allocator::DefaultAllocator(), types);
	TransactionData all_commits(0, VisibilityBound::Before(MAX_COMMIT_ID));
	vector<int64_t> keys(columns.size() * row_ids.size());
	for (idx_t start = 0, count = 0; start < row_ids.size(); start += count) {
		// Distant rows are fetched separately, since each can be a cache miss.
		auto end = std::lower_bound(row_ids.begin(), row_ids.end(), row_ids[start] + row_t(STANDARD_VECTOR_SIZE));
		count = NumericCast<idx_t>(end - row_ids.begin()) - start;
		if (Clock::now() > deadline) {
			return {};
		}
		ColumnFetchState state;
		state.fetch_type = FetchType::FORCE_FETCH;
		chunk.Reset();
		collection.Fetch(all_commits, chunk, column_ids,
		                 Vector(LogicalType::ROW_TYPE, data_ptr_cast(&row_ids[start]), count), count, state);
		if (chunk.size() != count) {
			return {};
		}
		for (idx_t index = 0; index < columns.size(); index++) {
			ComputeChangeKeys(chunk.data[index], count, &keys[index * row_ids.size() + start]);
		}
	}
	return keys;
}

void ReportTable(ReplayReport &report, DuckTableEntry &table, TableChanges &changes, Clock::time_point deadline) {
	auto name = rust::String::lossy(FindTableName(table));
	auto &storage = table.GetStorage();
	auto &types = storage.GetRowGroupCollection()->GetTypes();
	vector<uint64_t> columns;
	// The earlier values of an updated column are gone.
	for (auto column : list_watched_columns(name)) {
		if (column < types.size() && HasChangeKeys(types[column]) && !changes.updated_columns.count(column)) {
			columns.push_back(column);
		}
	}
	auto add_rows = [&](vector<row_t> &row_ids, const vector<uint64_t> &updated_columns) {
		if (row_ids.empty()) {
			return;
		}
		try {
			auto keys = FetchKeys(storage, columns, row_ids, deadline);
			report.add_rows(name, {updated_columns.data(), updated_columns.size()}, {columns.data(), columns.size()},
			                {keys.data(), keys.size()});
		} catch (std::exception &) {
			report.add_table(name);
		}
	};
	// Without keys, one row stands for all.
	auto appended_count = storage.GetNextRowId() - changes.first_appended_row;
	vector<row_t> appended_rows(MinValue<idx_t>(appended_count, columns.empty() ? 1 : MAX_ROW_COUNT + 1));
	std::iota(appended_rows.begin(), appended_rows.end(), NumericCast<row_t>(changes.first_appended_row));
	add_rows(appended_rows, {});
	add_rows(changes.deleted_rows, {});
	add_rows(changes.updated_rows, vector<uint64_t>(changes.updated_columns.begin(), changes.updated_columns.end()));
}

uint64_t CountRows(const vector<reference<DuckTableEntry>> &tables) {
	uint64_t row_count = 0;
	for (DuckTableEntry &table : tables) {
		row_count += table.GetStorage().GetNextRowId();
	}
	return row_count;
}

} // namespace

struct ReplayedChanges::NewChanges {
	ChangedDefinitions definitions;
	// A table that is replaced, or that reuses an address, is among `definitions`.
	unordered_map<const DataTable *, TableChanges> tables;
};

ReplayedChanges::ReplayedChanges(AttachedDatabase &database) : database(database) {
}

ReplayedChanges::~ReplayedChanges() = default;

void ReplayedChanges::PrepareTransaction() {
	ReplayPosition known {};
	if (new_changes || !find_known_position(known) || commit_count < known.commit_count) {
		return;
	}
	auto tables = ListCommittedTables(database);
	auto row_count = CountRows(tables);
	if (commit_count == known.commit_count && row_count < known.row_count) {
		return;
	}
	new_changes = std::make_unique<NewChanges>();
	// The rows of a new checkpoint are not known yet.
	auto is_new_checkpoint = !has_replayed && known.commit_count == 0 && known.row_count == 0;
	new_changes->definitions.is_incomplete =
	    commit_count > known.commit_count || (row_count > known.row_count && !is_new_checkpoint);
	for (DuckTableEntry &table : tables) {
		new_changes->tables[&table.GetStorage()].first_appended_row = table.GetStorage().GetNextRowId();
	}
}

void ReplayedChanges::RecordCommit(DuckTransaction &transaction) {
	commit_count += transaction.ChangesMade() ? 1 : 0;
	if (!new_changes) {
		return;
	}
	new_changes->definitions.AddTransaction(transaction);
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto &changes = new_changes->tables[&update.table->GetStorage()];
			changes.updated_columns.insert(update.column_index);
			AddRowIds(changes.updated_rows, update.row_group_start + update.vector_index * STANDARD_VECTOR_SIZE,
			          update.N, [rows = update.GetTuples()](idx_t index) { return rows[index]; });
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			AddRowIds(new_changes->tables[&deletion.table->GetStorage()].deleted_rows, deletion.base_row,
			          deletion.count,
			          [&](idx_t index) { return deletion.is_consecutive ? index : deletion.GetRows()[index]; });
		}
	});
}

void ReplayedChanges::SubmitReport(bool is_wal_unreliable) {
	auto needs_names = !has_replayed;
	// A replay without a new commit must end at the known position.
	PrepareTransaction();
	has_replayed = true;
	auto changes = std::move(new_changes);
	if (ReplayPosition known {}; !find_known_position(known)) {
		return;
	}
	auto report = create_replay_report();
	auto tables = ListCommittedTables(database);
	ReplayTotals totals {{commit_count, CountRows(tables)}, is_wal_unreliable || !changes, false, false};
	if (needs_names) {
		report->set_names(ListTablesAndViews(database));
	}
	if (changes) {
		totals.is_incomplete |= changes->definitions.is_incomplete;
		totals.has_definition_change = changes->definitions.has_change;
		for (auto &name : changes->definitions.names) {
			report->add_table(rust::String::lossy(name));
		}
		auto deadline = totals.has_definition_change ? Clock::time_point::min() : Clock::now() + FETCH_TIMEOUT;
		for (DuckTableEntry &table : tables) {
			auto &storage = table.GetStorage();
			auto &rows = changes->tables[&storage];
			auto appended_count = storage.GetNextRowId() - rows.first_appended_row;
			totals.has_bulk_load |= appended_count >= storage.GetRowGroupSize();
			if (appended_count > 0 || !rows.deleted_rows.empty() || !rows.updated_rows.empty()) {
				ReportTable(*report, table, rows, deadline);
			}
		}
	}
	submit_replay_report(std::move(report), totals);
}

} // namespace pailfs
