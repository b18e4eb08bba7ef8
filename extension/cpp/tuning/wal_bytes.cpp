#include "tuning/wal_bytes.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/common/serializer/binary_serializer.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/update_segment.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// The checksum, the length and the field headers of one WAL entry.
constexpr idx_t ENTRY_HEADER_BYTES = 64;
// A reader downloads this in 5 s on a link of 100 Mbit/s, which leaves time for its replay.
constexpr idx_t MAX_THRESHOLD_BYTES = idx_t(64) << 20U;

idx_t CountUpdateBytes(UpdateInfo &update) {
	auto &type = update.segment->column_data.type;
	auto bytes = ENTRY_HEADER_BYTES + update.N * sizeof(row_t);
	if (type.InternalType() != PhysicalType::VARCHAR) {
		return bytes + update.N * GetTypeIdSize(type.InternalType());
	}
	// The undo entry has the old values. Despite its name, this call returns the new ones.
	Vector values(type);
	update.segment->FetchCommitted(update.vector_index, values);
	for (idx_t index = 0; index < update.N; index++) {
		bytes += FlatVector::GetData<string_t>(values)[update.GetTuples()[index]].GetSize();
	}
	return bytes;
}

struct ByteCounter : WriteStream {
	void WriteData(const_data_ptr_t, idx_t size) override {
		bytes += size;
	}
	idx_t bytes = 0;
};

idx_t CountValueBytes(Vector &column, idx_t row_count) {
	ByteCounter counter;
	if (column.GetType().InternalType() == PhysicalType::VARCHAR) {
		for (auto entry : column.Values<string_t>()) {
			counter.bytes += entry.IsValid() ? entry.GetValue().GetSize() : 0;
		}
		return counter.bytes;
	}
	BinarySerializer serializer(counter);
	serializer.Begin();
	column.Serialize(serializer, row_count);
	serializer.End();
	return counter.bytes;
}

bool HasUpdates(ColumnData &column) {
	if (auto parent = dynamic_cast<StructColumnData *>(&column)) {
		auto &fields = GetStructFields(*parent);
		return std::any_of(fields.begin(), fields.end(), [](auto &field) { return HasUpdates(*field); });
	}
	return column.HasUpdates();
}

// Whole row groups reach the WAL only as block pointers, unless one has been updated since it was written.
bool IsLoggedAsPointers(LocalTableStorage &table) {
	if (!table.IsBulkAppend()) {
		return false;
	}
	for (auto index : table.GetPrimaryCollection().flushed_row_groups) {
		auto &row_group = *table.GetCollection().GetRowGroup(NumericCast<int64_t>(index));
		for (idx_t column = 0; column < row_group.GetColumnCount(); column++) {
			if (HasUpdates(row_group.GetRawColumnData(column))) {
				return false;
			}
		}
	}
	return true;
}

// Counts what DuckDB's estimate omits: the content of strings and nested values, and every value of a bulk append.
idx_t CountAppendedValueBytes(DuckTransaction &transaction, LocalTableStorage &table) {
	vector<StorageIndex> columns;
	auto &types = table.GetCollection().GetTypes();
	for (idx_t index = 0; index < types.size(); index++) {
		if (table.IsBulkAppend() || !TypeIsConstantSize(types[index].InternalType())) {
			columns.emplace_back(index);
		}
	}
	if (columns.empty() || table.is_dropped || IsLoggedAsPointers(table)) {
		return 0;
	}
	idx_t bytes = 0;
	for (auto &chunk : table.GetCollection().Chunks(transaction, columns)) {
		for (auto &column : chunk.data) {
			bytes += CountValueBytes(column, chunk.size());
		}
	}
	return bytes;
}

} // namespace

idx_t GetCheckpointThreshold(AttachedDatabase &database) {
	return MinValue(DBConfig::Get(database).options.checkpoint_wal_size, MAX_THRESHOLD_BYTES);
}

idx_t EstimateWalBytes(DuckTransaction &transaction) {
	auto bytes = transaction.GetLocalStorage().EstimatedSize();
	for (auto &table : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		bytes += CountAppendedValueBytes(transaction, *table);
	}
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			bytes += CountUpdateBytes(*reinterpret_cast<UpdateInfo *>(payload));
		} else if (type == UndoFlags::DELETE_TUPLE) {
			bytes += ENTRY_HEADER_BYTES + reinterpret_cast<DeleteInfo *>(payload)->count * sizeof(row_t);
		}
	});
	return bytes;
}

} // namespace pailfs
