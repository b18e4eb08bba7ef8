#include "patches/updates_beside_appends.hpp"

#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

class PhysicalLockedUpdate : public PhysicalUpdate {
public:
	PhysicalLockedUpdate(PhysicalPlan &plan, PhysicalUpdate &update)
	    : PhysicalUpdate(plan, update.types, update.tableref, update.table, update.columns,
		                 std::move(update.expressions), std::move(update.bound_defaults),
		                 std::move(update.bound_constraints), update.estimated_cardinality, update.return_chunk,
		                 update.capture_old_rows, update.old_row_columns) {
		update_is_del_and_insert = false;
		children.push_back(update.children[0]);
	}

	SinkResultType Sink(ExecutionContext &context, DataChunk &chunk, OperatorSinkInput &input) const override {
		unique_lock<mutex> guard(GetAppendLock(table), std::defer_lock);
		if (HasRowOfLastVector(chunk.data.back())) {
			guard.lock();
		}
		return PhysicalUpdate::Sink(context, chunk, input);
	}

private:
	bool HasRowOfLastVector(Vector &row_ids) const {
		auto first_row = NumericCast<row_t>(table.GetNextRowId()) - row_t(STANDARD_VECTOR_SIZE);
		for (auto entry : row_ids.Values<row_t>()) {
			if (entry.GetValue() >= first_row && entry.GetValue() < MAX_ROW_ID) {
				return true;
			}
		}
		return false;
	}
};

} // namespace

PhysicalUpdate &ExcludeCommitAppends(PhysicalPlanGenerator &planner, PhysicalUpdate &update) {
	return update.update_is_del_and_insert ? update : planner.Make<PhysicalLockedUpdate>(update).Cast<PhysicalUpdate>();
}

void ExcludeLocalAppends(ClientContext &context, PhysicalMergeInto &merge, DataTable &table) {
	if (!LocalStorage::Get(context, table.db).Find(table)) {
		return;
	}
	for (auto &action : merge.actions) {
		merge.serialize_actions |= action->action_type == MergeActionType::MERGE_UPDATE;
	}
}

} // namespace pailfs
