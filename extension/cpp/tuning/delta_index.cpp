#include "tuning/delta_index.hpp"

#include "common/background_references.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/execution/index/index_lock.hpp"
#include "duckdb/execution/index/unbound_index.hpp"
#include "duckdb/logging/logger.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/object_cache.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "private_members.hpp"
#include "tuning/index_buffers.hpp"

#include <numeric>

namespace pailfs {
namespace {

constexpr const char *INCOMPLETE_TYPE_NAME = "PAILFS_DELTA";

// Its presence in the instance's object cache says that a query has used an index of that name, in any replica.
struct IndexUse : ObjectCacheEntry {
	static string ObjectType() {
		return "pailfs_index_use";
	}
	static string GetKey(const Index &index) {
		return ObjectType() + ":" + index.GetIndexName().GetIdentifierName();
	}
	string GetObjectType() override {
		return ObjectType();
	}
	optional_idx GetEstimatedCacheMemory() const override {
		return optional_idx();
	}
};

vector<shared_ptr<IndexEntry>> ListPlainArts(DataTableInfo &table) {
	vector<shared_ptr<IndexEntry>> entries;
	for (auto entry : table.GetIndexes().IndexEntries()) {
		if (entry->GetIndexType() == ART::TYPE_NAME && !DeltaIndex::FindDelta(*entry)) {
			entries.push_back(entry);
		}
	}
	return entries;
}

// Leaves an unbound index with no storage, so that binding it creates an empty ART.
std::optional<IndexStorageInfo> TakeStorageInfo(IndexEntry &entry) {
	if (entry.GetBindState() == IndexBindState::BOUND || entry.HasBufferedReplays()) {
		return std::nullopt;
	}
	auto &info = GetUnboundStorageInfo(GetOwnedIndex(entry)->Cast<UnboundIndex>());
	return std::exchange(info, IndexStorageInfo(info.name));
}

bool HasOnlyDeltas(TableIndexList &indexes) {
	bool has_only_deltas = true;
	for (auto entry : indexes.IndexEntries()) {
		has_only_deltas = has_only_deltas && DeltaIndex::FindDelta(*entry);
	}
	return has_only_deltas;
}

} // namespace

DeltaIndex::DeltaIndex(const ART &definition, std::optional<IndexStorageInfo> stored_info_p)
    : ART(definition.name, definition.index_constraint_type, definition.GetColumnIds(), definition.table_io_manager,
	      definition.unbound_expressions, definition.db),
      stored_info(std::move(stored_info_p)) {
	if (stored_info) {
		index_type = INCOMPLETE_TYPE_NAME;
	}
}

optional_ptr<DeltaIndex> DeltaIndex::FindDelta(IndexEntry &entry) {
	return dynamic_cast<DeltaIndex *>(GetOwnedIndex(entry).get());
}

void DeltaIndex::BuildStoredIndex(IndexEntry &entry) {
	if (!stored_info) {
		return;
	}
	auto &info = *stored_info;
	db.GetDatabase().GetObjectCache().GetOrCreate<IndexUse>(IndexUse::GetKey(*this));
	InsertDeferredKeys();
	if (is_abandoned) {
		return;
	}
	GetScannedDelta(GetDeltas(entry)) = make_uniq<ART>(name, index_constraint_type, column_ids, table_io_manager,
	                                                   unbound_expressions, db, nullptr, info);
	stored_info.reset();
	index_type = TYPE_NAME;
}

ErrorData DeltaIndex::Insert(IndexLock &lock, DataChunk &chunk, Vector &row_ids, IndexAppendInfo &) {
	if (stored_info && !is_abandoned && !db.GetDatabase().GetObjectCache().GetObject(IndexUse::GetKey(*this))) {
		DeferKeys(chunk, row_ids);
		return ErrorData();
	}
	return InsertNow(lock, chunk, row_ids);
}

void DeltaIndex::DeferKeys(DataChunk &keys, Vector &row_ids) {
	auto types = keys.GetTypes();
	types.emplace_back(LogicalType::ROW_TYPE);
	if (!deferred_keys) {
		deferred_keys = make_uniq<ColumnDataCollection>(BufferManager::GetBufferManager(db), types);
	}
	DataChunk rows;
	rows.InitializeEmpty(types);
	for (idx_t column = 0; column < keys.ColumnCount(); column++) {
		rows.data[column].Reference(keys.data[column]);
	}
	rows.data.back().Reference(row_ids);
	rows.SetChildCardinality(keys.size());
	deferred_keys->Append(rows);
}

void DeltaIndex::InsertDeferredKeys() {
	auto collection = std::move(deferred_keys);
	if (!collection) {
		return;
	}
	IndexLock lock(*this);
	vector<column_t> key_columns(collection->ColumnCount() - 1);
	std::iota(key_columns.begin(), key_columns.end(), 0);
	// Unlike a replay's, this error does not discard the replica. The lookup scans the table instead.
	try {
		DataChunk keys;
		keys.InitializeEmpty(logical_types);
		for (auto &rows : collection->Chunks()) {
			keys.ReferenceColumns(rows, key_columns);
			if (InsertNow(lock, keys, rows.data.back()).HasError()) {
				Abandon(lock);
			}
		}
	} catch (std::exception &) {
		Abandon(lock);
	}
}

ErrorData DeltaIndex::InsertNow(IndexLock &lock, DataChunk &keys, Vector &row_ids) {
	if (is_abandoned) {
		return ErrorData();
	}
	// The binder reads `index_constraint_type`, under the entry's lock.
	struct UncheckedScope {
		IndexConstraintType &type;
		IndexConstraintType original_type = std::exchange(type, IndexConstraintType::NONE);
		~UncheckedScope() {
			type = original_type;
		}
	} scope {index_constraint_type};
	IndexAppendInfo info(IndexAppendMode::INSERT_DUPLICATES, nullptr);
	auto error = ART::Insert(lock, keys, row_ids, info);
	auto &buffer_manager = BufferManager::GetBufferManager(db);
	if (should_abandon_delta(GetInMemorySize(lock), GetIndexBytes(buffer_manager), buffer_manager.GetMaxMemory())) {
		Abandon(lock);
	}
	return error;
}

void DeltaIndex::Abandon(IndexLock &lock) {
	is_abandoned = true;
	index_type = INCOMPLETE_TYPE_NAME;
	deferred_keys.reset();
	ResetStorage(lock);
}

idx_t DeltaIndex::TryDelete(IndexLock &, DataChunk &chunk, Vector &, optional_ptr<SelectionVector>,
                            optional_ptr<SelectionVector>) {
	return chunk.size();
}

void AttachDelta(IndexEntry &entry, std::optional<IndexStorageInfo> stored_info) {
	auto &index = GetOwnedIndex(entry);
	auto is_stored_index = !stored_info;
	auto replaced = std::exchange(index, make_uniq<DeltaIndex>(index->Cast<ART>(), std::move(stored_info)));
	if (is_stored_index) {
		GetScannedDelta(GetDeltas(entry)) = unique_ptr_cast<Index, BoundIndex>(std::move(replaced));
	}
}

void AttachDeltas(DataTableInfo &table, const std::function<void()> &bind_indexes) {
	vector<pair<shared_ptr<IndexEntry>, std::optional<IndexStorageInfo>>> indexes;
	for (auto &entry : ListPlainArts(table)) {
		indexes.emplace_back(entry, TakeStorageInfo(*entry));
	}
	bind_indexes();
	for (auto &[entry, stored_info] : indexes) {
		if (entry->GetBindState() == IndexBindState::BOUND) {
			AttachDelta(*entry, std::move(stored_info));
			continue;
		}
		LogWarningUnlessAbandoned(
		    table.GetDB().GetDatabase(),
		    StringUtil::Format("pailfs: index %s cannot be bound, so queries do not use it", entry->GetName()));
		table.GetIndexes().RemoveIndex(entry->GetIndexOid());
	}
}

HiddenIndexes::HiddenIndexes(DuckTransaction &transaction) {
	auto properties = transaction.GetUndoProperties();
	// A schema change needs the lists, to drop an index.
	if (!properties.has_index_deletes || properties.has_catalog_changes) {
		return;
	}
	transaction.GetLocalStorage().Commit(nullptr);
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type != UndoFlags::DELETE_TUPLE) {
			return;
		}
		auto &table = reinterpret_cast<DeleteInfo *>(payload)->table->GetStorage().GetDataTableInfo();
		if (!table->GetIndexes().Empty() && HasOnlyDeltas(table->GetIndexes())) {
			auto &list = lists.emplace_back();
			list.table = table;
			list.indexes.Move(table->GetIndexes());
		}
	});
}

HiddenIndexes::~HiddenIndexes() {
	for (auto &list : lists) {
		list.table->GetIndexes().Move(list.indexes);
	}
}

} // namespace pailfs
