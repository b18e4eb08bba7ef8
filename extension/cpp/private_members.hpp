// Every private member of DuckDB that the extension uses, under the file that uses it. The compiler checks a member's
// type, and not its meaning, so a port to another DuckDB release must reread each one's uses in DuckDB.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/dependency_manager.hpp"
#include "duckdb/common/adbc/wrappers.hpp"
#include "duckdb/common/arrow/arrow.hpp"
#include "duckdb/execution/executor.hpp"
#include "duckdb/execution/index/art/leaf.hpp"
#include "duckdb/execution/index/fixed_size_allocator.hpp"
#include "duckdb/execution/index/unbound_index.hpp"
#include "duckdb/execution/operator/set/physical_recursive_cte.hpp"
#include "duckdb/function/cast/cast_function_set.hpp"
#include "duckdb/function/table_function.hpp"
#include "duckdb/main/active_query_context.hpp"
#include "duckdb/main/buffered_data/simple_buffered_data.hpp"
#include "duckdb/main/valid_checker.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/metadata/metadata_reader.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/table/array_column_data.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "duckdb/storage/table/list_column_data.hpp"
#include "duckdb/storage/table/row_group.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/storage/table/struct_column_data.hpp"
#include "duckdb/storage/table/update_segment.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/duck_transaction_manager.hpp"
#include "duckdb/transaction/local_storage.hpp"
#include "duckdb/transaction/meta_transaction.hpp"

// Defines `Get<NAME>(object)`, which returns a private member. An explicit instantiation is exempt from access checks.
// The extension loads only into the release whose headers it was compiled with, so the layout is fixed.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define PAILFS_EXPOSE_MEMBER(NAME, CLASS, MEMBER, ...)                                                                 \
	namespace {                                                                                                        \
	[[maybe_unused]] __VA_ARGS__ &Get##NAME(CLASS &object);                                                            \
	template <__VA_ARGS__ CLASS::*POINTER>                                                                             \
	struct NAME##Access {                                                                                              \
		friend __VA_ARGS__ &Get##NAME(CLASS &object) {                                                                 \
			return object.*POINTER;                                                                                    \
		}                                                                                                              \
	};                                                                                                                 \
	template struct NAME##Access<&CLASS::MEMBER>;                                                                      \
	}
// Defines `Get<NAME>()`, which returns a pointer to a private method.
#define PAILFS_EXPOSE_METHOD(NAME, METHOD, ...)                                                                        \
	namespace {                                                                                                        \
	using NAME = __VA_ARGS__;                                                                                          \
	[[maybe_unused]] NAME Get##NAME();                                                                                 \
	template <NAME POINTER>                                                                                            \
	struct NAME##Access {                                                                                              \
		friend NAME Get##NAME() {                                                                                      \
			return POINTER;                                                                                            \
		}                                                                                                              \
	};                                                                                                                 \
	template struct NAME##Access<&METHOD>;                                                                             \
	}
// NOLINTEND(bugprone-macro-parentheses)

namespace pailfs {

// adapter/writer_catalog.cpp, which writes it
PAILFS_EXPOSE_MEMBER(InitialDatabaseFlag, AttachedDatabase, is_initial_database, bool)

// common/undo_entries.cpp, which also uses LocalTables
PAILFS_EXPOSE_MEMBER(UndoBuffer, DuckTransaction, undo_buffer, UndoBuffer)
PAILFS_EXPOSE_MEMBER(UndoAllocator, UndoBuffer, allocator, UndoBufferAllocator)

// patches/adbc_ingestion.cpp, which also uses ContextLock, and writes the target and `bound_stream`: the first
// members of DuckDBAdbcStatementWrapper, which only adbc.cpp declares. The compiler cannot check this layout.
struct AdbcStatementLayout {
	void *connection;
	void *connection_wrapper;
	duckdb_prepared_statement query;
	char *target_table;
	char *target_catalog;
	char *target_schema;
	ArrowArrayStream bound_stream;
};
PAILFS_EXPOSE_MEMBER(AdbcStatementLock, DuckDBAdbcConnectionWrapper, statement_mutex, mutex)
PAILFS_EXPOSE_MEMBER(AdbcStatements, DuckDBAdbcConnectionWrapper, statements,
                     vector<duckdb_adbc::DuckDBAdbcStatementWrapper *>)

// replay/append_mode.cpp, which writes the second, row_conflicts.cpp, row_writes.cpp, and
// tuning/replayed_indexes.cpp and wal_bytes.cpp
PAILFS_EXPOSE_MEMBER(LocalTables, LocalStorage, table_manager, LocalTableManager)
PAILFS_EXPOSE_MEMBER(CanAppendToCheckpoint, RowGroupCollection, can_append_to_checkpointed_row_group, bool)

// replay/row_replay.cpp, which writes it, and also uses StructFields and StructValidity
PAILFS_EXPOSE_MEMBER(CollectionStatistics, RowGroupCollection, stats, TableStatistics)

// replay/catalog_changes.cpp, and writer/sequence_values.cpp, which writes `sequence_usage`
PAILFS_EXPOSE_MEMBER(SequenceUsage, DuckTransaction, sequence_usage,
                     reference_map_t<SequenceCatalogEntry, reference<SequenceValue>>)
PAILFS_EXPOSE_METHOD(DependencyCheck, DependencyManager::VerifyCommitDrop,
                     void (DependencyManager::*)(CatalogTransaction, VisibilityBound, CatalogEntry &))

// writer/commit_validation.cpp, which also uses DependencyCheck
PAILFS_EXPOSE_METHOD(SubjectCheck, DependencyManager::VerifyExistence,
                     void (DependencyManager::*)(CatalogTransaction, DependencyEntry &))

// writer/idle_results.cpp, which writes it
PAILFS_EXPOSE_MEMBER(CurrentTransaction, TransactionContext, current_transaction, unique_ptr<MetaTransaction>)

// writer/stored_dependencies.cpp
PAILFS_EXPOSE_METHOD(SubjectScan, DependencyManager::ScanSubjects,
                     void (DependencyManager::*)(CatalogTransaction, const CatalogEntryInfo &,
                                                 const std::function<void(DependencyEntry &)> &))
PAILFS_EXPOSE_METHOD(SubjectLookup, DependencyManager::LookupEntry,
                     optional_ptr<CatalogEntry> (DependencyManager::*)(CatalogTransaction, const CatalogEntryInfo &))
PAILFS_EXPOSE_METHOD(DependencyAddition, DependencyManager::AddObject,
                     void (DependencyManager::*)(CatalogTransaction, CatalogEntry &, const LogicalDependencyList &))

// patches/copied_triggers.cpp, which writes `trigger_expanded_tables`
PAILFS_EXPOSE_MEMBER(BinderState, Binder, global_binder_state, shared_ptr<GlobalBinderState>)

// patches/failed_deletes.cpp
PAILFS_EXPOSE_MEMBER(LoadedVersions, RowGroup, version_info, atomic<optional_ptr<RowVersionManager>>)
PAILFS_EXPOSE_METHOD(VersionOwner, RowGroup::GetOrCreateVersionInfoPtr, shared_ptr<RowVersionManager> (RowGroup::*)())

// writer/index_builds.cpp, which also uses TransactionLock, FinishedTransactions, EntryLock and Deltas, and writes
// ScannedDelta
PAILFS_EXPOSE_METHOD(QueuedCleanup, DuckTransactionManager::CleanupTransactions, void (DuckTransactionManager::*)())

// replay/index_checksum.cpp, which also uses Buffers and PinnedBuffer
using LeafRowIdArray = row_t[Leaf::LEAF_SIZE];
PAILFS_EXPOSE_MEMBER(LeafCount, Leaf, count, uint8_t)
PAILFS_EXPOSE_MEMBER(LeafRowIds, Leaf, row_ids, LeafRowIdArray)
PAILFS_EXPOSE_MEMBER(NextLeaf, Leaf, next_leaf, NodePtr)

// writer/outdated_rows.cpp, which writes both
PAILFS_EXPOSE_MEMBER(BoundKeys, BoundIndex, bound_expressions, vector<unique_ptr<Expression>>)
PAILFS_EXPOSE_MEMBER(KeyExecutor, BoundIndex, executor, ExpressionExecutor)

// common/revocation.cpp, and writer/idle_results.cpp, which writes `task`
PAILFS_EXPOSE_MEMBER(ContextLock, ClientContext, context_lock, mutex)
PAILFS_EXPOSE_MEMBER(ActiveQuery, ClientContext, active_query, unique_ptr<ActiveQueryContext>)
PAILFS_EXPOSE_MEMBER(PartialTask, Executor, task, shared_ptr<Task>)
PAILFS_EXPOSE_MEMBER(MetaTransactionLock, MetaTransaction, lock, mutex)
PAILFS_EXPOSE_MEMBER(BufferedBytes, SimpleBufferedData, buffered_count, atomic<idx_t>)

// writer/idle_results.cpp, which writes `cancelled`, both sizes and the pool. adapter/attach_names.cpp uses
// ActiveQuery.
PAILFS_EXPOSE_MEMBER(ExecutorLock, Executor, executor_lock, mutex)
PAILFS_EXPOSE_MEMBER(TaskCount, Executor, executor_tasks, atomic<idx_t>)
PAILFS_EXPOSE_MEMBER(BlockedTasks, Executor, to_be_rescheduled_tasks, reference_map_t<Task, shared_ptr<Task>>)
PAILFS_EXPOSE_MEMBER(CancellationFlag, Executor, cancelled, bool)
PAILFS_EXPOSE_MEMBER(BufferLock, BufferedData, glock, annotated_mutex)
PAILFS_EXPOSE_MEMBER(BufferLimit, BufferedData, total_buffer_size, const idx_t)
PAILFS_EXPOSE_MEMBER(SimpleBufferLimit, SimpleBufferedData, buffer_size, const idx_t)
PAILFS_EXPOSE_MEMBER(ExecutorPool, PhysicalRecursiveCTE, shared_executor_pool, shared_ptr<RecursiveExecutorPool>)

// writer/drained_result.cpp, which writes it
PAILFS_EXPOSE_MEMBER(RootOperator, Executor, physical_plan, optional_ptr<PhysicalOperator>)

// writer/alter_functions.cpp
PAILFS_EXPOSE_MEMBER(ExpandedStatements, ActiveQueryContext, statements, vector<unique_ptr<SQLStatement>>)

// patches/catalog_functions.cpp: DuckDBConstraintsData, which only duckdb_constraints.cpp declares. The compiler
// cannot check this layout.
struct ConstraintListingLayout : GlobalTableFunctionState {
	struct Entry {
		TableCatalogEntry &table;
		vector<unique_ptr<BoundConstraint>> bound_constraints;
	};

	vector<Entry> entries;
	idx_t offset = 0;
	idx_t constraint_offset = 0;
	idx_t unique_constraint_offset = 0;
	identifier_set_t constraint_names;
};

// replay/view_bindings.cpp, which writes it: the first member of DuckDBColumnsData and of DuckDBViewsData, which
// no header declares. The compiler cannot check this layout.
struct EntryListingLayout : GlobalTableFunctionState {
	vector<reference<CatalogEntry>> entries;
};

// replay/replay_isolation.cpp, which writes `is_invalidated`
PAILFS_EXPOSE_MEMBER(InvalidationFlag, ValidChecker, is_invalidated, atomic<bool>)
PAILFS_EXPOSE_MEMBER(InvalidationMessage, ValidChecker, invalidated_msg, string)

// replay/replay_isolation.cpp, which writes it: the reference `db`, the last member of a ValidChecker. No member
// pointer can name a reference, so the compiler checks only the size. Overwriting a reference is undefined behaviour;
// journal/commit-failures.md explains why it works, and why no alternative does.
static inline DatabaseInstance **LocateSettingsSource(ValidChecker &checker) {
	static_assert(sizeof(ValidChecker) == sizeof(mutex) + alignof(string) + sizeof(string) + sizeof(void *));
	return reinterpret_cast<DatabaseInstance **>(&GetInvalidationMessage(checker) + 1);
}

// replay/index_session.cpp, alter_preparation.cpp and checkpoint_group.cpp
PAILFS_EXPOSE_MEMBER(TransactionLock, DuckTransactionManager, transaction_lock, mutex)

// replay/omitted_updates.cpp, which writes the last two, and also uses StructFields
PAILFS_EXPOSE_MEMBER(UpdateLock, ColumnData, update_lock, mutex)
PAILFS_EXPOSE_MEMBER(Updates, ColumnData, updates, unique_ptr<UpdateSegment>)
PAILFS_EXPOSE_MEMBER(UpdateSelector, UpdateSegment, get_effective_updates, UpdateSegment::get_effective_updates_t)
PAILFS_EXPOSE_MEMBER(StatisticsUpdater, UpdateSegment, statistics_update_function,
                     UpdateSegment::statistics_update_function_t)

// patches/updates_beside_appends.cpp and omitted_updates.cpp
PAILFS_EXPOSE_MEMBER(AppendLock, DataTable, append_lock, mutex)

// patches/string_bounds.cpp, which writes `stats`, and also uses StructFields, ListChild and ArrayChild
PAILFS_EXPOSE_MEMBER(StatisticsLock, ColumnData, stats_lock, mutex)
PAILFS_EXPOSE_MEMBER(RootStatistics, ColumnData, stats, unique_ptr<SegmentStatistics>)

// patches/wrong_statistics.cpp, which writes it
PAILFS_EXPOSE_MEMBER(CastBinders, CastFunctionSet, registered_bind_functions, vector<BindCastFunction>)

// replay/row_group_loading.cpp, which writes `reader`
PAILFS_EXPOSE_MEMBER(Stream, RowGroupSegmentTree, reader, unique_ptr<MetadataReader>)
PAILFS_EXPOSE_MEMBER(LoadedCount, RowGroupSegmentTree, current_row_group, idx_t)
PAILFS_EXPOSE_MEMBER(ReadPointers, MetadataReader, read_pointers, optional_ptr<vector<MetaBlockPointer>>)

// replay/storage_upgrade.cpp, which writes `options`
PAILFS_EXPOSE_MEMBER(RequestedOptions, StorageManager, storage_options, StorageOptions)
PAILFS_EXPOSE_MEMBER(FileOptions, SingleFileBlockManager, options, StorageManagerOptions)
PAILFS_EXPOSE_MEMBER(ActiveHeader, SingleFileBlockManager, active_header, uint8_t)

// writer/checkpoint_group.cpp, which writes `recovery_mode` and `checkpoint_lock`, and running_transactions.cpp
PAILFS_EXPOSE_MEMBER(CheckpointKey, DuckTransaction, checkpoint_lock, unique_ptr<StorageLockKey>)
PAILFS_EXPOSE_MEMBER(FinishedTransactions, DuckTransactionManager, recently_committed_transactions,
                     vector<unique_ptr<DuckTransaction>>)
PAILFS_EXPOSE_MEMBER(CleanupQueueLock, DuckTransactionManager, cleanup_queue_lock, mutex)
PAILFS_EXPOSE_MEMBER(CleanupQueue, DuckTransactionManager, cleanup_queue, queue<unique_ptr<DuckCleanupInfo>>)
PAILFS_EXPOSE_MEMBER(QueueEntries, std::queue<unique_ptr<DuckCleanupInfo>>, c, std::deque<unique_ptr<DuckCleanupInfo>>)
PAILFS_EXPOSE_MEMBER(RecoveryMode, AttachedDatabase, recovery_mode, RecoveryMode)

// writer/saved_snapshot.cpp, which writes all three, and also uses TransactionLock
PAILFS_EXPOSE_MEMBER(ActiveTransactions, DuckTransactionManager, active_transactions,
                     vector<unique_ptr<DuckTransaction>>)
PAILFS_EXPOSE_MEMBER(NextTimestamp, DuckTransactionManager, current_start_timestamp, transaction_t)
PAILFS_EXPOSE_MEMBER(NextTransactionId, DuckTransactionManager, current_transaction_id, transaction_t)

// writer/running_transactions.cpp, which reads both atomically while another thread can write them
PAILFS_EXPOSE_MEMBER(ReadOnlyFlag, Transaction, is_read_only, bool)
static inline StorageLockKey *const &GetCheckpointKeyPointer(DuckTransaction &transaction) {
	static_assert(sizeof(unique_ptr<StorageLockKey>) == sizeof(void *));
	return reinterpret_cast<StorageLockKey *const &>(GetCheckpointKey(transaction));
}

// tuning/row_group_list.cpp, which also writes `current_row_group`
PAILFS_EXPOSE_MEMBER(StoredCount, RowGroupSegmentTree, max_row_group, idx_t)

// tuning/zone_scan.cpp, which writes `state`. No header declares DuckTableScanState, so the compiler checks nothing.
inline ParallelTableScanState &GetParallelScanState(GlobalTableFunctionState &table_scan_state) {
	struct Layout {
		void *virtual_table;
		idx_t max_threads;
		idx_t total_row_groups_to_scan;
		vector<idx_t> projection_ids;
		vector<LogicalType> scanned_types;
		ParallelTableScanState state;
	};
	static_assert(sizeof(GlobalTableFunctionState) == sizeof(void *));
	return reinterpret_cast<Layout &>(table_scan_state).state;
}

// tuning/row_blocks.cpp
PAILFS_EXPOSE_MEMBER(StructFields, StructColumnData, sub_columns, vector<shared_ptr<ColumnData>>)
PAILFS_EXPOSE_MEMBER(StructValidity, StructColumnData, validity, shared_ptr<ValidityColumnData>)
PAILFS_EXPOSE_MEMBER(ListChild, ListColumnData, child_column, shared_ptr<ColumnData>)
PAILFS_EXPOSE_MEMBER(ListValidity, ListColumnData, validity, shared_ptr<ValidityColumnData>)
PAILFS_EXPOSE_MEMBER(ArrayChild, ArrayColumnData, child_column, shared_ptr<ColumnData>)
PAILFS_EXPOSE_MEMBER(ArrayValidity, ArrayColumnData, validity, shared_ptr<ValidityColumnData>)

// tuning/lookup_prefetch.cpp: the first members of DuckIndexScanState and its base, which only table_scan.cpp declares.
// The compiler cannot check this layout.
struct IndexScanLayout : GlobalTableFunctionState {
	static constexpr const char *TYPE_NAME = "N6duckdb18DuckIndexScanStateE";

	idx_t max_threads;
	idx_t total_row_groups_to_scan;
	vector<idx_t> projection_ids;
	vector<LogicalType> scanned_types;
	atomic<idx_t> next_batch_index;
	ArenaAllocator arena;
	row_t *row_ids;
	idx_t row_id_count;
	vector<StorageIndex> column_ids;
};

// tuning/checkpoint_merges.cpp, which writes `row_group_size`
PAILFS_EXPOSE_MEMBER(RowGroupSizeMember, RowGroupCollection, row_group_size, const idx_t)
PAILFS_EXPOSE_METHOD(IndexBinding, SingleFileStorageManager::BindIndexesForCheckpoint,
                     bool (SingleFileStorageManager::*)(bool, bool))

// tuning/checkpoint_prefetch.cpp
PAILFS_EXPOSE_MEMBER(LoadedFlags, RowGroup, is_loaded, unique_ptr<atomic<bool>[]>)

// tuning/delta_index.cpp, which writes all four
PAILFS_EXPOSE_MEMBER(OwnedIndex, IndexEntry, owned_index, unique_ptr<Index>)
PAILFS_EXPOSE_MEMBER(Deltas, IndexEntry, deltas, IndexDeltas)
PAILFS_EXPOSE_MEMBER(ScannedDelta, IndexDeltas, deleted_rows_in_use, unique_ptr<BoundIndex>)
PAILFS_EXPOSE_MEMBER(UnboundStorageInfo, UnboundIndex, storage_info, IndexStorageInfo)

// tuning/stored_indexes.cpp, which writes PinnedBuffer and SourceBlock, and index_descent.cpp and resident_blocks.cpp
PAILFS_EXPOSE_MEMBER(EntryLock, IndexEntry, lock, StorageLock)
PAILFS_EXPOSE_MEMBER(Buffers, FixedSizeAllocator, buffers, unordered_map<idx_t, unique_ptr<FixedSizeBuffer>>)
PAILFS_EXPOSE_MEMBER(StoredBlock, FixedSizeBuffer, block_pointer, BlockPointer)
PAILFS_EXPOSE_MEMBER(PinnedBuffer, FixedSizeBuffer, buffer_handle, BufferHandle)
PAILFS_EXPOSE_MEMBER(SourceBlock, FixedSizeBuffer, block_handle, shared_ptr<BlockHandle>)

} // namespace pailfs

namespace duckdb {
// tuning/index_descent.cpp: table_scan.cpp defines this function, and no header declares it.
vector<unique_ptr<Expression>> ExtractFilterExpressions(const ColumnDefinition &col, const TableFilter &filter,
                                                        idx_t storage_idx);
// writer/index_builds.cpp: no header declares this function either. It initializes a scan that uses no index.
struct TableScanBindData;
unique_ptr<GlobalTableFunctionState> DuckTableScanInitGlobal(ClientContext &context, TableFunctionInitInput &input,
                                                             DataTable &storage, const TableScanBindData &bind_data);
} // namespace duckdb
