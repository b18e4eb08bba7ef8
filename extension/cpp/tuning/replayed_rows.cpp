#include "tuning/replayed_rows.hpp"

#include "adapter/undo_entries.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "tuning/replica_zones.hpp"

namespace pailfs {
namespace {

// Returns null for a row that the transaction itself has inserted.
optional_ptr<SegmentNode<RowGroup>> FindRowGroup(DuckTableEntry &table, idx_t row_id) {
	auto tree = table.GetStorage().GetRowGroupCollection()->GetRowGroups();
	auto lock = tree->Lock();
	idx_t index = 0;
	return tree->TryGetSegmentIndex(lock, row_id, index) ? tree->GetSegmentByIndex(lock, int64_t(index)) : nullptr;
}

} // namespace

ReplayedRows::ReplayedRows(DuckTransaction &transaction) {
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			auto &update = *reinterpret_cast<UpdateInfo *>(payload);
			auto zones = ReplicaZones::FindZones(*update.table);
			if (auto node = zones ? FindRowGroup(*update.table, update.row_group_start) : nullptr) {
				zones->record_update(node->GetIndex(), update.column_index);
			}
		} else if (type == UndoFlags::DELETE_TUPLE) {
			auto &deletion = *reinterpret_cast<DeleteInfo *>(payload);
			auto node = FindRowGroup(*deletion.table, deletion.base_row);
			if (!node || (!deleted_row_groups.empty() && deleted_row_groups.back() == node->ReferenceNode())) {
				return;
			}
			deleted_row_groups.push_back(node->ReferenceNode());
			if (auto zones = ReplicaZones::FindZones(*deletion.table)) {
				zones->record_delete(node->GetIndex());
			}
		}
	});
}

void ReplayedRows::CompressDeletes(VisibilityBound lowest_bound) const {
	for (auto &row_group : deleted_row_groups) {
		row_group->CompressVersionInfo(lowest_bound);
	}
}

} // namespace pailfs
