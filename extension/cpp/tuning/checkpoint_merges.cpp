#include "tuning/checkpoint_merges.hpp"

#include "common/tables.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/storage/checkpoint_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table_io_manager.hpp"
#include "private_members.hpp"
#include "tuning/checkpoint_prefetch.hpp"

namespace pailfs {
namespace {

// A commit can still append row groups, or remove those that it has appended.
RowGroupList ListRowGroups(RowGroupCollection &collection) {
	auto tree = collection.GetRowGroups();
	auto lock = tree->Lock();
	RowGroupList row_groups;
	for (auto node = tree->GetRootSegment(lock); node; node = tree->GetNextSegment(lock, *node)) {
		row_groups.push_back(node->ReferenceNode());
	}
	return row_groups;
}

struct StoredRowGroups : MergeSource {
	explicit StoredRowGroups(const RowGroupList &row_groups) : row_groups(row_groups) {
	}

	uint64_t CountStoredBytes(size_t start, size_t end) const override {
		struct Visitor : BlockIdVisitor {
			void Visit(block_id_t block_id) override {
				block_ids.insert(block_id);
			}
			unordered_set<block_id_t> block_ids;
		} visitor;
		try {
			for (auto index = start; index < end && !error; index++) {
				auto &row_group = *row_groups[index];
				for (idx_t column = 0; HasStoredRows(row_group) && column < row_group.GetColumnCount(); column++) {
					row_group.GetRawColumnData(column).VisitBlockIds(visitor);
				}
			}
		} catch (...) {
			error = std::current_exception();
		}
		return visitor.block_ids.size() * row_groups[start]->GetBlockManager().GetBlockAllocSize();
	}

	const RowGroupList &row_groups;
	mutable std::exception_ptr error;
};

MergePlan PlanMerges(DataTable &table, const RowGroupList &row_groups) {
	auto &database = table.GetAttached();
	vector<RowCounts> counts;
	counts.reserve(row_groups.size());
	for (auto &row_group : row_groups) {
		counts.push_back({row_group->GetCommittedRowCount(), row_group->count});
	}
	StoredRowGroups source(row_groups);
	auto strategy = table.GetRowGroupCollection()->GetVacuumIndexStrategy(database);
	auto plan = plan_merges({counts.data(), counts.size()}, TableIOManager::Get(table).GetRowGroupSize(),
	                        strategy != VacuumIndexStrategy::KEEP_ROW_IDS,
	                        Settings::Get<MaxVacuumTasksSetting>(database.GetDatabase()), source);
	if (source.error) {
		std::rethrow_exception(source.error);
	}
	return plan;
}

// Returns null unless this is a writer's last checkpoint.
ClosingCatalog *FindClosingCatalog(AttachedDatabase &database, const CheckpointOptions &options) {
	auto is_close = options.wal_action == CheckpointWALAction::DELETE_WAL;
	return is_close ? dynamic_cast<ClosingCatalog *>(&database.GetCatalog()) : nullptr;
}

void SetRowGroupSize(DataTable &table, idx_t row_group_size) {
	auto &collection = *table.GetRowGroupCollection();
	if (collection.GetRowGroupSize() != row_group_size) {
		// The last row group can have more rows than that.
		collection.SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
		const_cast<idx_t &>(GetRowGroupSizeMember(collection)) = row_group_size;
	}
}

} // namespace

void MergeLimitExtension::OnCheckpointStart(AttachedDatabase &database, CheckpointOptions options) {
	if (auto closing_catalog = FindClosingCatalog(database, options)) {
		// The caller has the vacuum lock, so a nested `StorageManager::CreateCheckpoint` would not vacuum.
		closing_catalog->BeginClose([&] {
			if (PrepareCheckpoint(database, options)) {
				auto &blocks = database.GetStorageManager().GetBlockManager();
				SingleFileCheckpointWriter(QueryContext(), database, blocks, options).CreateCheckpoint();
			}
		});
	}
	PrepareCheckpoint(database, options);
}

bool MergeLimitExtension::PrepareCheckpoint(AttachedDatabase &database, const CheckpointOptions &options) const {
	auto &storage = database.GetStorageManager().Cast<SingleFileStorageManager>();
	auto is_close = options.wal_action == CheckpointWALAction::DELETE_WAL;
	auto closing_catalog = FindClosingCatalog(database, options);
	if (closing_catalog && closing_catalog->ShouldSkipLastCheckpoint()) {
		// DuckDB then takes the WAL for empty, and leaves it in place.
		storage.SetWALSize(0);
	}
	if (storage.GetWALSize() == 0 && options.action != CheckpointAction::ALWAYS_CHECKPOINT &&
	    !DBConfig::Get(database).options.force_checkpoint) {
		return false;
	}
	// DuckDB's own call can throw, and then skips OnCheckpointEnd. After a success of this one, it has no such failure.
	if (!(storage.*GetIndexBinding())(!is_close, false)) {
		return false;
	}
	CheckpointPrefetch prefetch(database);
	vector<pair<reference<DataTable>, idx_t>> row_group_sizes;
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		auto row_groups = ListRowGroups(*table.GetStorage().GetRowGroupCollection());
		MergePlan plan {};
		if (options.type != CheckpointType::CONCURRENT_CHECKPOINT) {
			plan = PlanMerges(table.GetStorage(), row_groups);
			row_group_sizes.emplace_back(table.GetStorage(), plan.row_group_size);
		}
		prepare_table(table.GetStorage(), row_groups, plan.merges);
		prefetch.AddTable(std::move(row_groups), plan.merges);
	}
	// Only now, because a read above can fail.
	for (auto &[table, row_group_size] : row_group_sizes) {
		SetRowGroupSize(table, row_group_size);
	}
	return true;
}

void MergeLimitExtension::OnCheckpointEnd(AttachedDatabase &database, CheckpointOptions options) {
	if (options.type != CheckpointType::CONCURRENT_CHECKPOINT) {
		for (DuckTableEntry &table : ListCommittedTables(database)) {
			SetRowGroupSize(table.GetStorage(), TableIOManager::Get(table.GetStorage()).GetRowGroupSize());
		}
	}
}

} // namespace pailfs
