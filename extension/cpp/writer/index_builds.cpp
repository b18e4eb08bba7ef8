#include "writer/index_builds.hpp"

#include "common/stock_scan.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "patches/wrong_expressions.hpp"
#include "private_members.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

void ScanDeletes(DuckTransaction &transaction, DataTableInfo &table,
                 const std::function<void(DeleteInfo &)> &callback) {
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		auto deletion = reinterpret_cast<DeleteInfo *>(payload);
		if (type == UndoFlags::DELETE_TUPLE && deletion->table->GetStorage().GetDataTableInfo().get() == &table) {
			callback(*deletion);
		}
	});
}

bool HasChangedRows(DuckTransaction &transaction, const DataTableInfo *table) {
	bool has_changed = false;
	auto record_change = [&](DataTable &storage) { has_changed |= storage.GetDataTableInfo().get() == table; };
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			record_change(reinterpret_cast<UpdateInfo *>(payload)->table->GetStorage());
		} else if (type == UndoFlags::DELETE_TUPLE) {
			record_change(reinterpret_cast<DeleteInfo *>(payload)->table->GetStorage());
		}
	});
	for (auto &rows : ListAppends(transaction)) {
		record_change(rows->table_ref);
	}
	return has_changed;
}

// An index keeps the keys of deleted rows in a delta for older snapshots. The cleanup of a delete only removes them.
void FinishDeleteCleanups(DuckTransactionManager &manager, DataTableInfo &table) {
	{
		lock_guard<mutex> guard(GetTransactionLock(manager));
		for (auto &finished : GetFinishedTransactions(manager)) {
			ScanDeletes(*finished, table, [](DeleteInfo &deletion) { deletion.count = 0; });
		}
	}
	// Other threads can have taken transactions from that list for their cleanup.
	(manager.*GetQueuedCleanup())();
	for (auto entry : table.GetIndexes().IndexEntries()) {
		auto key = GetEntryLock(*entry).GetExclusiveLock();
		GetScannedDelta(GetDeltas(*entry)).reset();
	}
}

// DuckDB's scan would try to bind it in the client's session, and fail.
bool HasUnboundArt(DataTableInfo &table) {
	for (auto entry : table.GetIndexes().IndexEntries()) {
		if (entry->GetBindState() == IndexBindState::UNBOUND && entry->GetIndexType() == "ART") {
			return true;
		}
	}
	return false;
}

} // namespace

void IndexBuilds::BeginBuild(DuckTransaction &creator, DuckTableEntry &table) {
	++*build_count;
	auto &manager = creator.GetTransactionManager();
	auto &info = *table.GetStorage().GetDataTableInfo();
	{
		auto key = lock.GetExclusiveLock();
		for (auto entry = preceding_commits.begin(); entry != preceding_commits.end();) {
			entry = entry->second < manager.LowestVisibilityBound() ? preceding_commits.erase(entry) : std::next(entry);
		}
		preceding_commits[&info] = manager.GetLastCommit();
	}
	built_table = &info;
	FinishDeleteCleanups(manager, info);
	// The commit reads the keys of a deleted row from this version of the table. An earlier one can lack their columns.
	ScanDeletes(creator, info, [&](DeleteInfo &deletion) { deletion.table = &table; });
}

rust::Box<Permit> IndexBuilds::LockRowCommits(const CommitGate &gate, DuckTransaction &transaction) const {
	while (true) {
		// No build can begin while this permit is held.
		if (auto permit = CallRust([&] { return gate.lock_row_commits(); });
		    !gate.has_index_build() || !HasChangedRows(transaction, built_table)) {
			return permit;
		}
		WaitForBuild(gate);
	}
}

void IndexBuilds::WaitForBuild(const CommitGate &gate) {
	if (gate.has_index_build()) {
		CallRust([&] { gate.lock_commits(); });
	}
}

unique_ptr<GlobalTableFunctionState> IndexBuilds::InitializeScan(ClientContext &context,
                                                                 TableFunctionInitInput &input) {
	auto &bind_data = input.bind_data->Cast<TableScanBindData>();
	auto &storage = bind_data.table.GetStorage();
	if (HasIntersectedKeyList(input)) {
		return DuckTableScanInitGlobal(context, input, storage, bind_data);
	}
	auto manager = dynamic_cast<WriterManager *>(&storage.db.GetTransactionManager());
	if (!manager || !input.filters) {
		return GetStockScan().init_global(context, input);
	}
	auto &view = DuckTransaction::Get(context, storage.db).view;
	auto &builds = manager->index_builds;
	auto key = builds.lock.GetSharedLock();
	auto commit = builds.preceding_commits.find(storage.GetDataTableInfo().get());
	if (bind_data.table.HasParent() || HasUnboundArt(*storage.GetDataTableInfo()) ||
	    (commit != builds.preceding_commits.end() && !view.Sees(commit->second))) {
		return DuckTableScanInitGlobal(context, input, storage, bind_data);
	}
	return GetStockScan().init_global(context, input);
}

} // namespace pailfs
