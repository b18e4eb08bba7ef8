#include "workarounds/append_mode.hpp"

#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"

namespace pailfs {

void PreventAppendsToCheckpointedRowGroups(DuckTableEntry &table) {
	auto row_groups = table.GetStorage().GetRowGroupCollection();
	// Some ALTERs keep the collection. Other transactions can be using that one, so it must not be written again.
	if (GetCanAppendToCheckpoint(*row_groups)) {
		GetCanAppendToCheckpoint(*row_groups) = false;
		row_groups->SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
	}
}

} // namespace pailfs
