#include "tuning/replayed_changes.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "pailfs-extension/src/changes/bridge.rs.h"
#include "tuning/changed_definitions.hpp"

namespace pailfs {
namespace {

struct TableChanges {
	idx_t first_appended_row = 0;
	bool has_updates_or_deletes = false;
};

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
			new_changes->tables[&update.table->GetStorage()].has_updates_or_deletes |= update.N > 0;
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			new_changes->tables[&deletion.table->GetStorage()].has_updates_or_deletes |= deletion.count > 0;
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
		for (DuckTableEntry &table : tables) {
			auto &storage = table.GetStorage();
			auto &rows = changes->tables[&storage];
			auto appended_count = storage.GetNextRowId() - rows.first_appended_row;
			totals.has_bulk_load |= appended_count >= storage.GetRowGroupSize();
			if (appended_count > 0 || rows.has_updates_or_deletes) {
				report->add_table(rust::String::lossy(FindTableName(table)));
			}
		}
	}
	submit_replay_report(std::move(report), totals);
}

} // namespace pailfs
