#include "replay/append_mode.hpp"

#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool IsLastRowGroupWritten(LocalTableStorage &rows) {
	auto &collection = rows.GetCollection();
	if (collection.GetTotalRows() == 0) {
		return false;
	}
	// An ALTER clears `flushed_row_groups`, and a column is persistent only once its partial block has been flushed.
	auto &row_group = *collection.GetRowGroup(-1);
	for (idx_t column = 0; column < row_group.GetColumnCount(); column++) {
		if (row_group.GetRawColumnData(column).IsPersistent()) {
			return true;
		}
	}
	return rows.GetPrimaryCollection().flushed_row_groups.count(collection.GetRowGroupCount() - 1) > 0;
}

} // namespace

void PreventAppendsToCheckpointedRowGroups(DuckTableEntry &table) {
	auto &row_groups = *table.GetStorage().GetRowGroupCollection();
	// Some ALTERs keep the collection. Other transactions can be using that one, so it must not be written again.
	if (GetCanAppendToCheckpoint(row_groups)) {
		GetCanAppendToCheckpoint(row_groups) = false;
		row_groups.SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
	}
}

void PreventAppendsToWrittenRowGroups(LocalTableStorage &rows) {
	if (IsLastRowGroupWritten(rows)) {
		rows.GetCollection().SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
	}
}

} // namespace pailfs
