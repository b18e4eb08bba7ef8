#include "tuning/committed_changes.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "pailfs-extension/src/changes/bridge.rs.h"

namespace pailfs {

CommittedChanges::CommittedChanges(DuckTransaction &transaction) noexcept {
	try {
		ChangedDefinitions definitions;
		definitions.AddTransaction(transaction);
		unordered_set<DuckTableEntry *> tables;
		auto add_table = [&](DuckTableEntry *table) {
			if (tables.insert(table).second) {
				definitions.names.insert(FindTableName(*table));
			}
		};
		ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
			if (type == UndoFlags::UPDATE_TUPLE) {
				add_table(reinterpret_cast<UpdateInfo *>(payload)->table);
			} else if (type == UndoFlags::DELETE_TUPLE) {
				add_table(reinterpret_cast<DeleteInfo *>(payload)->table);
			}
		});
		for (auto &rows : ListAppends(transaction)) {
			add_table(&*rows->table_entry);
		}
		for (auto &name : definitions.names) {
			names.push_back(rust::String::lossy(name));
		}
		has_definition_change = definitions.has_change;
		is_incomplete = definitions.is_incomplete;
	} catch (std::exception &) { // NOLINT(bugprone-empty-catch): `is_incomplete` is still set
	}
}

void CommittedChanges::RecordCommit(const Writer &writer) noexcept {
	record_commit_changes(writer, std::move(names), has_definition_change, is_incomplete);
}

} // namespace pailfs
