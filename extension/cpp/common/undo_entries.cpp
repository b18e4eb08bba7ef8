#include "common/undo_entries.hpp"

#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "private_members.hpp"

namespace pailfs {

void ScanUndoEntries(DuckTransaction &transaction, const std::function<void(UndoFlags, data_ptr_t)> &callback) {
	auto &allocator = GetUndoAllocator(GetUndoBuffer(transaction));
	for (auto node = allocator.tail; node; node = node->prev) {
		auto handle = allocator.buffer_manager.Pin(node->block);
		auto cursor = handle.GetDataMutable();
		for (auto end = cursor + node->position; cursor < end;) {
			auto payload = cursor + sizeof(UndoFlags) + sizeof(uint32_t);
			callback(Load<UndoFlags>(cursor), payload);
			cursor = payload + Load<uint32_t>(cursor + sizeof(UndoFlags));
		}
	}
}

void ScanCatalogEntries(DuckTransaction &transaction, const std::function<void(CatalogEntry &, data_ptr_t)> &callback) {
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::CATALOG_ENTRY) {
			callback(*Load<CatalogEntry *>(payload), payload + sizeof(CatalogEntry *));
		}
	});
}

unique_ptr<ParseInfo> DeserializeAlterInfo(data_ptr_t extra_data) {
	MemoryStream stream(extra_data + sizeof(idx_t), Load<idx_t>(extra_data));
	BinaryDeserializer deserializer(stream);
	deserializer.Begin();
	deserializer.ReadProperty<string>(100, "column_name");
	return deserializer.ReadProperty<unique_ptr<ParseInfo>>(101, "alter_info");
}

vector<reference<DuckTableEntry>> ListChangedTables(DuckTransaction &transaction) {
	vector<reference<DuckTableEntry>> tables;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.Parent().type == CatalogType::TABLE_ENTRY) {
			tables.push_back(old_entry.Parent().Cast<DuckTableEntry>());
		}
	});
	return tables;
}

vector<shared_ptr<LocalTableStorage>> ListAppends(DuckTransaction &transaction) {
	vector<shared_ptr<LocalTableStorage>> appends;
	for (auto &rows : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		if (!rows->is_dropped && rows->GetCollection().GetTotalRows() > rows->deleted_rows) {
			appends.push_back(rows);
		}
	}
	return appends;
}

} // namespace pailfs
