#include "tuning/row_group_list.hpp"

#include "private_members.hpp"

namespace pailfs {
namespace {

// The field ids of RowGroup::Serialize and MetaBlockPointer::Serialize.
enum RowGroupField : uint16_t {
	ROW_START = 100,
	TUPLE_COUNT,
	DATA_POINTERS,
	DELETE_POINTERS,
	HAS_METADATA_BLOCKS,
	EXTRA_METADATA_BLOCKS,
	HAS_COLUMN_METADATA_BLOCKS,
	COLUMN_METADATA_BLOCKS
};
enum PointerField : uint16_t { BLOCK_POINTER = 100, BLOCK_OFFSET };
constexpr uint16_t END_OF_OBJECT = 0xFFFF;

uint16_t ReadFieldId(MetadataStream &stream) {
	uint16_t low_byte = stream.ReadByte();
	return uint16_t(low_byte | stream.ReadByte() << 8);
}

uint64_t ReadVarint(MetadataStream &stream) {
	uint64_t value = 0;
	for (idx_t shift = 0; shift < 64; shift += 7) {
		auto byte = stream.ReadByte();
		value |= uint64_t(byte & 0x7F) << shift;
		if (byte < 0x80) {
			return value;
		}
	}
	ThrowError(ErrorKind::Storage, "a varint in a list of row groups is longer than 10 bytes");
}

bool TryParsePointers(MetadataStream &stream, vector<MetaBlockPointer> &pointers) {
	pointers.assign(ReadVarint(stream), MetaBlockPointer(0, 0));
	for (auto &pointer : pointers) {
		for (auto field = ReadFieldId(stream); field != END_OF_OBJECT; field = ReadFieldId(stream)) {
			if (field == BLOCK_POINTER) {
				pointer.block_pointer = ReadVarint(stream);
			} else if (field == BLOCK_OFFSET) {
				pointer.offset = uint32_t(ReadVarint(stream));
			} else {
				return false;
			}
		}
	}
	return true;
}

// The metadata slots that a row group's columns have besides their first ones.
struct FurtherSlots {
	// False in a file of storage version 1.3 or older.
	bool is_listed = false;
	vector<uint64_t> pointers;
};

// RowGroup::Deserialize, but `row_group` does not get the lists of metadata slots, which only a checkpoint needs.
bool TryParseRowGroup(MetadataStream &stream, RowGroupPointer &row_group, FurtherSlots &slots) {
	slots.is_listed = false;
	slots.pointers.clear();
	for (auto field = ReadFieldId(stream); field != END_OF_OBJECT; field = ReadFieldId(stream)) {
		switch (field) {
		case ROW_START:
			row_group.row_start = ReadVarint(stream);
			break;
		case TUPLE_COUNT:
			row_group.tuple_count = ReadVarint(stream);
			break;
		case DATA_POINTERS:
		case DELETE_POINTERS:
			if (!TryParsePointers(stream,
			                      field == DATA_POINTERS ? row_group.data_pointers : row_group.deletes_pointers)) {
				return false;
			}
			break;
		case HAS_METADATA_BLOCKS:
			slots.is_listed = stream.ReadByte() != 0;
			break;
		case HAS_COLUMN_METADATA_BLOCKS:
			stream.ReadByte();
			break;
		case EXTRA_METADATA_BLOCKS:
			for (auto count = ReadVarint(stream); count > 0; count--) {
				slots.pointers.push_back(ReadVarint(stream));
			}
			break;
		case COLUMN_METADATA_BLOCKS:
			for (auto count = ReadVarint(stream); count > 0; count--) {
				ReadVarint(stream);
			}
			break;
		default:
			return false;
		}
	}
	return true;
}

} // namespace

idx_t CountUnloadedRowGroups(RowGroupCollection &collection) {
	auto tree = collection.GetRowGroups();
	return GetLoadedCount(*tree) == 0 ? GetStoredCount(*tree) : 0;
}

bool TryLoadRowGroups(RowGroupCollection &collection, MetadataStream &stream, ZoneListBuilder &zones) {
	auto tree = collection.GetRowGroups();
	stream.SeekPointer(tree->GetRootPointer());
	vector<LoadedSegment<RowGroup>> row_groups;
	vector<uint64_t> pointers;
	FurtherSlots slots;
	while (row_groups.size() < GetStoredCount(*tree)) {
		RowGroupPointer stored {};
		if (!TryParseRowGroup(stream, stored, slots)) {
			return false;
		}
		pointers.clear();
		for (auto &pointer : stored.data_pointers) {
			pointers.push_back(pointer.block_pointer);
			pointers.push_back(pointer.offset);
		}
		// The pseudo column of `pailfs_duckdb::zones`: the deletes and the row count.
		auto deletes = stored.deletes_pointers.empty() ? MetaBlockPointer() : stored.deletes_pointers[0];
		pointers.push_back(deletes.block_pointer);
		pointers.push_back(stored.tuple_count << 32 | deletes.offset);
		auto row_start = stored.row_start;
		zones.add_row_group(row_start, stored.tuple_count, !stored.deletes_pointers.empty(),
		                    {pointers.data(), pointers.size()}, slots.is_listed,
		                    {slots.pointers.data(), slots.pointers.size()});
		row_groups.emplace_back(make_shared_ptr<RowGroup>(collection, std::move(stored)), row_start);
	}
	// Ends DuckDB's own load.
	GetLoadedCount(*tree) = row_groups.size();
	auto lock = tree->Lock();
	for (auto &row_group : row_groups) {
		tree->AppendSegment(lock, std::move(row_group.segment), row_group.row_start);
	}
	return true;
}

} // namespace pailfs
