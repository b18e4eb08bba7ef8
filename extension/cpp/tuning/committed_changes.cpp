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
		ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
			if (type == UndoFlags::UPDATE_TUPLE) {
				tables.insert(reinterpret_cast<UpdateInfo *>(payload)->table);
			} else if (type == UndoFlags::DELETE_TUPLE) {
				tables.insert(reinterpret_cast<DeleteInfo *>(payload)->table);
			}
		});
		for (auto &rows : ListAppends(transaction)) {
			tables.insert(&*rows->table_entry);
		}
		for (auto table : tables) {
			names.push_back(rust::String::lossy(FindTableName(*table)));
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
