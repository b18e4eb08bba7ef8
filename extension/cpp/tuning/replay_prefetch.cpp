#include "tuning/replay_prefetch.hpp"

#include "common/tables.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/wal_entry.hpp"
#include "tuning/row_blocks.hpp"

namespace pailfs {
namespace {

struct Entry {
	WALType type = WALType::INVALID;
	// The name in the last USE_TABLE entry.
	QualifiedName table_name;
	column_t updated_column = 0;
	// The first updated or deleted row. An entry's rows belong to one vector.
	row_t row_id = 0;
};

row_t ReadFirstRowId(Deserializer &fields, field_id_t field_id) {
	DataChunk chunk;
	fields.ReadObject(field_id, "chunk", [&](Deserializer &object) { chunk.Deserialize(object); });
	return chunk.size() == 0 ? MAX_ROW_ID : chunk.data.back().GetValue(0).GetValue<row_t>();
}

// Overwrites the fields of `entry` that the next entry has. Returns false at the end of the WAL, which can be torn.
bool ParseNextEntry(WalEntries &entries, Entry &entry) {
	return entries.VisitNextEntry([&](WALType type, Deserializer &fields) {
		entry.type = type;
		if (type == WALType::USE_TABLE) {
			entry.table_name = WALUseTable::Deserialize(fields).qualified_name;
		} else if (type == WALType::UPDATE_TUPLE) {
			entry.updated_column = fields.ReadProperty<vector<column_t>>(101, "column_indexes").at(0);
			entry.row_id = ReadFirstRowId(fields, 102);
		} else if (type == WALType::DELETE_TUPLE) {
			entry.row_id = ReadFirstRowId(fields, 101);
		}
	});
}

// Announces the blocks of consecutive entries as one scan.
class EntryAnnouncer {
public:
	EntryAnnouncer(AttachedDatabase &database, bool uses_delta_indexes)
	    : window((*GetDirectory(database))
		             ->create_scan_window(database.GetStorageManager().GetBlockManager().GetBlockAllocSize(), true,
		                                  false)),
	      database(database), uses_delta_indexes(uses_delta_indexes) {
	}

	void AnnounceEntry(const Entry &entry) {
		switch (entry.type) {
		case WALType::UPDATE_TUPLE:
			if (auto table = FindTable(entry.table_name)) {
				AnnounceVector(*table, entry.updated_column, entry.row_id);
			}
			break;
		case WALType::DELETE_TUPLE:
			deletions.push_back(entry);
			break;
		case WALType::WAL_FLUSH:
			FinishCommit();
			break;
		case WALType::USE_TABLE:
		case WALType::INSERT_TUPLE:
		case WALType::SEQUENCE_VALUE:
			break;
		case WALType::ROW_GROUP_DATA:
			has_changed_tables = true;
			break;
		default:
			has_catalog_changes = true;
			has_changed_tables |= entry.type == WALType::ALTER_INFO;
		}
	}

	rust::Box<ScanWindow> window;
	idx_t commit_count = 0;
	// Whether later entries can name tables or stored rows that exist only after the announced commits.
	bool needs_replay = false;

private:
	optional_ptr<DataTable> FindTable(const QualifiedName &name) {
		if (tables.empty()) {
			tables = ListCommittedTables(database);
		}
		for (DuckTableEntry &table : tables) {
			if (table.name == name.Name() && table.schema.GetSchemaPath() == name.Parent().Path()) {
				return table.GetStorage();
			}
		}
		return nullptr;
	}

	void FinishCommit() {
		for (auto &entry : std::exchange(deletions, {})) {
			if (auto table = !uses_delta_indexes || has_catalog_changes ? FindTable(entry.table_name) : nullptr) {
				for (auto column : table->GetDataTableInfo()->GetIndexes().GetIndexedColumns()) {
					AnnounceVector(*table, column, entry.row_id);
				}
			}
		}
		has_catalog_changes = false;
		needs_replay = has_changed_tables;
		commit_count++;
	}

	void AnnounceVector(DataTable &storage, column_t column, row_t row_id) {
		auto node = FindRowGroup(*storage.GetRowGroupCollection(), static_cast<idx_t>(row_id));
		if (!node || column >= storage.ColumnCount()) {
			return;
		}
		auto &row_group = node->GetNode();
		auto start = (static_cast<idx_t>(row_id) - node->GetRowStart()) / STANDARD_VECTOR_SIZE * STANDARD_VECTOR_SIZE;
		MissingBlocks missing;
		ListRangeBlocks(row_group.GetRawColumnData(column), StorageIndex(),
		                {start, MinValue<idx_t>(start + STANDARD_VECTOR_SIZE, row_group.count)}, missing);
		auto offsets = missing.ListOffsets();
		window->add_row_group(0, {offsets.data(), offsets.size()});
	}

	AttachedDatabase &database;
	bool uses_delta_indexes;
	vector<reference<DuckTableEntry>> tables;
	// These describe the current commit.
	vector<Entry> deletions;
	bool has_catalog_changes = false;
	bool has_changed_tables = false;
};

} // namespace

ReplayPrefetch::ReplayPrefetch(AttachedDatabase &database, bool uses_delta_indexes, string wal_path)
    : database(database), wal_path(std::move(wal_path)), uses_delta_indexes(uses_delta_indexes) {
}

void ReplayPrefetch::PrefetchCommits() {
	if (is_finished || pending_commit_count > 0) {
		return;
	}
	try {
		if (!entries) {
			entries = std::make_unique<WalEntries>(
			    database, wal_path.empty() ? database.GetStorageManager().GetWALPath() : wal_path);
		}
		EntryAnnouncer announcer(database, uses_delta_indexes);
		for (Entry entry; !announcer.needs_replay && ParseNextEntry(*entries, entry);) {
			announcer.AnnounceEntry(entry);
		}
		announcer.window->send_blocks();
		pending_commit_count = announcer.commit_count;
		is_finished = !announcer.needs_replay;
	} catch (std::exception &exception) {
		// DuckDB takes some other types for the end of the WAL, or invalidates the instance.
		throw IOException(ErrorData(exception).Message());
	}
}

void ReplayPrefetch::RecordReplayedCommit() {
	pending_commit_count -= MinValue<idx_t>(pending_commit_count, 1);
}

} // namespace pailfs
