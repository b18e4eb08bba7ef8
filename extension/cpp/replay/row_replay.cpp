#include "replay/row_replay.hpp"

#include "common/tables.hpp"
#include "duckdb/catalog/catalog_entry/sequence_catalog_entry.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/storage/table/append_state.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/delete_state.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "duckdb/storage/wal_entry.hpp"
#include "private_members.hpp"
#include "replay/omitted_updates.hpp"
#include "tuning/wal_entries.hpp"

namespace pailfs {
namespace {

// The constant of that name in replica_files.rs.
constexpr const char *PART_SUFFIX_PREFIX = ".part";

void CheckEntry(bool is_valid, const char *requirement) {
	if (!is_valid) {
		throw DataCorruptionException("Corrupt WAL: expected %s", requirement);
	}
}

void ReadChunk(Deserializer &fields, field_id_t field_id, DataChunk &chunk) {
	fields.ReadObject(field_id, "chunk", [&](Deserializer &object) { chunk.Deserialize(object); });
}

// Returns the last column of `chunk`, which must have `column_count` columns.
Vector &GetRowIds(DataChunk &chunk, idx_t column_count) {
	CheckEntry(chunk.ColumnCount() == column_count && chunk.data.back().GetType() == LogicalType::ROW_TYPE,
	           "row ids in the last column of an update or a delete");
	chunk.Flatten();
	return chunk.data.back();
}

// Returns the values or the validity that `path` names from `depth` on, or null for any other column.
optional_ptr<ColumnData> FindUpdatedColumn(ColumnData &column, const vector<column_t> &path, idx_t depth) {
	if (auto standard = dynamic_cast<StandardColumnData *>(&column)) {
		return depth == path.size() ? &column : &standard->GetValidityData();
	}
	auto structure = dynamic_cast<StructColumnData *>(&column);
	if (!structure || depth == path.size() || path[depth] > GetStructFields(*structure).size()) {
		return nullptr;
	}
	return path[depth] == 0 ? GetStructValidity(*structure).get()
	                        : FindUpdatedColumn(*GetStructFields(*structure)[path[depth] - 1], path, depth + 1);
}

// Returns the row group of `row_ids`, if they are all in one of its vectors, as DuckDB logs them.
std::shared_ptr<SegmentNode<RowGroup>> FindVectorRowGroup(RowGroupCollection &collection, Vector &row_ids) {
	auto ids = FlatVector::GetData<row_t>(row_ids);
	auto [min_id, max_id] = std::minmax_element(ids, ids + row_ids.size());
	auto node = row_ids.size() == 0 ? nullptr : FindRowGroup(collection, static_cast<idx_t>(*min_id));
	auto get_vector_index = [&](row_t id) { return (idx_t(id) - node->GetRowStart()) / STANDARD_VECTOR_SIZE; };
	return node && idx_t(*max_id) < node->GetRowEnd() && get_vector_index(*min_id) == get_vector_index(*max_id)
	           ? node
			   : nullptr;
}

class RowReplay {
public:
	explicit RowReplay(AttachedDatabase &database)
	    : database(database), connection(database.GetDatabase()), context(*connection.context) {
	}

	void ReplayEntry(WALType type, Deserializer &fields) {
		if (!context.transaction.HasActiveTransaction()) {
			context.transaction.SetAutoCommit(false);
			MetaTransaction::Get(context).ModifyDatabase(database, DatabaseModificationType());
		}
		if (type != WALType::INSERT_TUPLE) {
			FinishAppend();
		}
		switch (type) {
		case WALType::USE_TABLE:
			table = &GetEntry<DuckTableEntry>(WALUseTable::Deserialize(fields).qualified_name);
			return;
		case WALType::INSERT_TUPLE:
			return ReplayInsert(fields);
		case WALType::UPDATE_TUPLE:
			return ReplayUpdate(fields);
		case WALType::DELETE_TUPLE:
			return ReplayDelete(fields);
		case WALType::SEQUENCE_VALUE:
			return ReplaySequenceValue(fields);
		default:
			CheckEntry(type == WALType::WAL_FLUSH, "only row changes");
			context.transaction.Commit();
		}
	}

private:
	template <class ENTRY>
	ENTRY &GetEntry(const QualifiedName &name) {
		auto &catalog = database.GetCatalog();
		return catalog.GetEntry<ENTRY>(
		    context, QualifiedName::FromCatalogSchema(catalog.GetName(), name.Parent().Path(), name.Name()));
	}

	DataTable &GetStorage() {
		CheckEntry(table != nullptr, "a table before a row change");
		return table->GetStorage();
	}

	DuckTransaction &GetTransaction() {
		return DuckTransaction::Get(context, database);
	}

	void ReplayInsert(Deserializer &fields) {
		DataChunk chunk;
		ReadChunk(fields, 101, chunk);
		auto &storage = GetStorage();
		auto &types = storage.GetRowGroupCollection()->GetTypes();
		auto has_type = [](auto &type, auto &values) { return type.InternalType() == values.GetType().InternalType(); };
		CheckEntry(std::equal(types.begin(), types.end(), chunk.data.begin(), chunk.data.end(), has_type),
		           "the table's columns in an insert");
		if (chunk.size() == 0) {
			return;
		}
		if (!append) {
			append = make_uniq<TableAppendState>();
			storage.AppendLock(GetTransaction(), *append);
			storage.InitializeAppend(GetTransaction(), *append);
		}
		// The keys of this commit's deleted rows are still in the indexes.
		auto error = storage.GetDataTableInfo()->GetIndexes().Append(
		    nullptr, chunk, append->row_start + NumericCast<row_t>(appended_count), IndexAppendMode::INSERT_DUPLICATES,
		    optional_idx());
		if (error.HasError()) {
			error.Throw();
		}
		// The append slices a chunk that spans two row groups.
		appended_count += chunk.size();
		storage.Append(chunk, *append);
	}

	void FinishAppend() {
		if (auto state = std::move(append)) {
			GetStorage().FinalizeAppend(GetTransaction(), *state);
			GetTransaction().PushAppend(*table, NumericCast<idx_t>(state->row_start), std::exchange(appended_count, 0));
		}
	}

	void ReplayUpdate(Deserializer &fields) {
		auto path = fields.ReadProperty<vector<column_t>>(101, "column_indexes");
		DataChunk chunk;
		ReadChunk(fields, 102, chunk);
		auto &row_ids = GetRowIds(chunk, 2);
		auto &collection = *GetStorage().GetRowGroupCollection();
		CheckEntry(!path.empty() && path[0] < collection.GetTypes().size(), "a column of the table in an update");
		auto node = FindVectorRowGroup(collection, row_ids);
		auto column = node ? FindUpdatedColumn(node->GetNode().GetRawColumnData(path[0]), path, 1) : nullptr;
		if (!column) {
			auto moved_ids = std::move(row_ids);
			chunk.data.pop_back();
			return GetStorage().UpdateColumn(*table, context, moved_ids, path, chunk);
		}
		CheckEntry(column->type.id() == LogicalTypeId::VALIDITY ||
		               column->type.InternalType() == chunk.data[0].GetType().InternalType(),
		           "the column's type in an update");
		Vector unknown_values(column->type);
		FlatVector::ValidityMutable(unknown_values).SetAllInvalid(STANDARD_VECTOR_SIZE);
		GetExactUpdates(*column).Update(GetTransaction(), *table, path[0], chunk.data[0],
		                                FlatVector::GetDataMutable<row_t>(row_ids), chunk.size(), unknown_values,
		                                node->GetRowStart());
		auto &row_group = node->GetNode();
		row_group.MergeStatistics(path[0], *row_group.GetRawColumnData(path[0]).GetUpdateStatistics());
		auto &statistics = GetCollectionStatistics(collection);
		auto statistics_lock = statistics.GetLock();
		row_group.MergeIntoStatistics(path[0], statistics.GetStats(*statistics_lock, path[0]).Statistics());
	}

	void ReplayDelete(Deserializer &fields) {
		DataChunk chunk;
		ReadChunk(fields, 101, chunk);
		auto &row_ids = GetRowIds(chunk, 1);
		auto ids = FlatVector::GetData<row_t>(row_ids);
		auto end_id = GetStorage().GetNextRowId();
		CheckEntry(std::all_of(ids, ids + chunk.size(), [&](row_t id) { return idx_t(id) < end_id; }),
		           "rows of the table in a delete");
		TableDeleteState state;
		GetStorage().Delete(state, context, *table, row_ids, chunk.size());
	}

	void ReplaySequenceValue(Deserializer &fields) {
		auto value = WALSequenceValue::Deserialize(fields);
		auto &sequence = GetEntry<SequenceCatalogEntry>(value.qualified_name);
		sequence.ReplayValue(value.usage_count, value.counter, value.last_value);
		auto &storage = database.GetStorageManager();
		if (storage.HasStorageVersion() &&
		    StorageManager::IsPriorToVersion(StorageVersion::V2_0_0, storage.GetStorageVersion())) {
			sequence.DeriveLastValue();
		}
	}

	AttachedDatabase &database;
	// Its destructor rolls back an unfinished commit.
	Connection connection;
	ClientContext &context;
	optional_ptr<DuckTableEntry> table;
	// Spans consecutive inserts into `table`, and holds its append lock.
	unique_ptr<TableAppendState> append;
	idx_t appended_count = 0;
};

// Returns the offset at which the last replayed commit ends.
idx_t ReplayRowCommits(AttachedDatabase &replica, const string &path) {
	WalEntries entries(replica, path);
	RowReplay replay(replica);
	idx_t replayed_bytes = 0;
	auto replay_entry = [&](WALType type, Deserializer &fields) {
		replay.ReplayEntry(type, fields);
		if (type == WALType::WAL_FLUSH) {
			replayed_bytes = entries.GetOffset();
		}
	};
	while (entries.VisitNextEntry(replay_entry)) {
	}
	return replayed_bytes;
}

} // namespace

void ReplayLaterParts(AttachedDatabase &replica, const std::function<void(const string &)> &replay_stock_part) {
	auto &storage = replica.GetStorageManager();
	for (idx_t index = 1; replica.IsReadOnly(); index++) {
		auto path = storage.GetDBPath() + PART_SUFFIX_PREFIX + std::to_string(index);
		if (!FileSystem::Get(replica).FileExists(path)) {
			return;
		}
		// A part that ends early makes the total differ from the staged size, and so discards the replica.
		auto earlier_bytes = storage.GetWALSize();
		if (index % 2 == 1) {
			storage.SetWALSize(ReplayRowCommits(replica, path));
		} else {
			replay_stock_part(path);
		}
		storage.AddWALSize(earlier_bytes);
	}
}

} // namespace pailfs
