#include "patches/failed_deletes.hpp"

#include "common/tables.hpp"
#include "common/volume_files.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_version_manager.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "private_members.hpp"

#include <bitset>

namespace pailfs {
namespace {

struct ChangedRowGroup {
	std::bitset<STANDARD_VECTOR_SIZE> FindVisibleRows(transaction_t transaction_id, idx_t vector_index) const {
		SelectionVector selection(STANDARD_VECTOR_SIZE);
		auto count = MinValue<idx_t>(row_count - vector_index * STANDARD_VECTOR_SIZE, STANDARD_VECTOR_SIZE);
		ScanOptions options {TransactionData(transaction_id, VisibilityBound::AllCommitted())};
		auto visible_count = versions->GetSelVector(options, vector_index, selection, count);
		std::bitset<STANDARD_VECTOR_SIZE> flags;
		for (idx_t index = 0; index < visible_count; index++) {
			flags.set(visible_count == count ? index : selection.get_index(index));
		}
		return flags;
	}

	void RemoveDeleteMarks(transaction_t transaction_id) const {
		DeleteInfo deletion {};
		deletion.count = 1;
		for (auto &index = deletion.vector_idx; index * STANDARD_VECTOR_SIZE < row_count; index++) {
			// Other commits can insert or delete rows between these reads, but cannot restore one.
			auto is_marked = FindVisibleRows(MAX_TRANSACTION_ID, index);
			is_marked &= ~FindVisibleRows(transaction_id, index);
			is_marked &= FindVisibleRows(MAX_TRANSACTION_ID, index);
			for (idx_t row = 0; row < is_marked.size(); row++) {
				if (is_marked[row]) {
					*deletion.GetRows() = NumericCast<uint16_t>(row);
					versions->CommitDelete(index, NOT_DELETED_ID, deletion);
				}
			}
		}
	}

	shared_ptr<RowVersionManager> versions;
	idx_t row_count;
};

class DeleteCleanup : public ClientContextState {
public:
	void StatementEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		// An allocation can also fail in a write to the temporary directory.
		if (!error || (error->Type() != ExceptionType::OUT_OF_MEMORY && error->Type() != ExceptionType::IO) ||
		    !context.transaction.HasActiveTransaction()) {
			return;
		}
		auto database = context.ActiveTransaction().ModifiedDatabase();
		if (!database || !HasPailfsStorage(*database)) {
			return;
		}
		transaction_id = Transaction::TryGet(context, *database)->Cast<DuckTransaction>().GetTransactionId();
		for (DuckTableEntry &table : ListCommittedTables(*database)) {
			auto tree = table.GetStorage().GetRowGroupCollection()->GetRowGroups();
			auto lock = tree->Lock();
			for (auto &node : tree->ReferenceLoadedSegmentsMutable(lock)) {
				if (auto &row_group = node->GetNode(); GetLoadedVersions(row_group).load()) {
					row_groups.push_back({(row_group.*GetVersionOwner())(), row_group.count});
				}
			}
		}
	}
	void TransactionCommit(MetaTransaction &, ClientContext &) override {
		row_groups.clear();
	}
	void TransactionRollback(MetaTransaction &, ClientContext &) override {
		for (auto &row_group : std::exchange(row_groups, {})) {
			if (row_group.versions->HasUncommittedChanges()) {
				row_group.RemoveDeleteMarks(transaction_id);
			}
		}
	}

private:
	transaction_t transaction_id = 0;
	vector<ChangedRowGroup> row_groups;
};

} // namespace

void RegisterDeleteCleanup(ClientContext &context) {
	context.registered_state->GetOrCreate<DeleteCleanup>("pailfs_failed_deletes");
}

} // namespace pailfs
