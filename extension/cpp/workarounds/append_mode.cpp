#include "workarounds/append_mode.hpp"

#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

void RequireNewRowGroups(RowGroupCollection &row_groups) {
	// Some ALTERs keep the collection. Other transactions can be using that one, so it must not be written again.
	if (GetCanAppendToCheckpoint(row_groups)) {
		GetCanAppendToCheckpoint(row_groups) = false;
		row_groups.SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
	}
}

} // namespace

void PreventAppendsToCheckpointedRowGroups(DuckTableEntry &table) {
	RequireNewRowGroups(*table.GetStorage().GetRowGroupCollection());
}

void PreventAppendsToWrittenRowGroups(DuckTransaction &transaction) {
	auto has_catalog_changes = transaction.catalog_version >= TRANSACTION_ID_START;
	if (has_catalog_changes) {
		for (auto &table : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
			RequireNewRowGroups(table->GetCollection());
		}
	}
}

} // namespace pailfs
