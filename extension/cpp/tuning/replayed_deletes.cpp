#include "tuning/replayed_deletes.hpp"

#include "common/tables.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/delete_info.hpp"

namespace pailfs {

ReplayedDeletes::ReplayedDeletes(DuckTransaction &transaction) {
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type != UndoFlags::DELETE_TUPLE) {
			return;
		}
		auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
		auto node = FindRowGroup(*deletion.table->GetStorage().GetRowGroupCollection(), deletion.base_row);
		if (node && (row_groups.empty() || row_groups.back() != node->ReferenceNode())) {
			row_groups.push_back(node->ReferenceNode());
		}
	});
}

void ReplayedDeletes::CompressDeletes(VisibilityBound lowest_bound) const {
	for (auto &row_group : row_groups) {
		row_group->CompressVersionInfo(lowest_bound);
	}
}

} // namespace pailfs
