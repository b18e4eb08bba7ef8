#include "reuse/content_keys.hpp"

#include "common/cancellation.hpp"
#include "common/optional_values.hpp"
#include "duckdb/storage/table/column_segment.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "private_members.hpp"
#include "reuse/key_writer.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

atomic<uint64_t> last_replayed_column_id {0};

struct BlockList : BlockIdVisitor {
	void Visit(block_id_t id) override {
		ids.push_back(NumericCast<uint64_t>(id));
	}
	vector<uint64_t> ids;
};

// Returns false if a segment of `column` is not checkpointed.
bool WriteSegments(ColumnData &column, KeyWriter &key, BlockList &blocks) {
	key.WriteNumber(column.GetSegmentTree().GetSegmentCount());
	for (auto &segment : column.GetSegmentTree().Segments()) {
		if (segment.GetSegmentType() != ColumnSegmentType::PERSISTENT) {
			return false;
		}
		segment.VisitBlockIds(blocks);
		key.WriteNumber(blocks.ids.size());
		key.WriteNumber(segment.count);
		key.WriteNumber(static_cast<uint64_t>(segment.GetCompressionFunction().type));
		key.WriteNumber(segment.GetBlockOffset());
		// A constant segment has its value only in its statistics.
		if (!segment.GetBlockHandle()) {
			key.WriteObject(segment.GetStats());
		}
	}
	return true;
}

std::optional<ContentKey> ConvertStoredKey(OptionalKey key) {
	return key.is_present ? std::optional(ContentKey {{key.high, key.low}, true}) : std::nullopt;
}

// A cancelled request for digests returns no key. Each further row group would wait for the daemon again.
void ThrowIfCancelled() {
	if (IsQueryInterrupted()) {
		throw InterruptException();
	}
	if (auto context = FindRunningContext()) {
		context->BlockingInterruptCheck();
	}
}

} // namespace

std::optional<ContentKeys> ContentKeys::FindKeys(AttachedDatabase &database) {
	auto replica = TunedCatalog::FindCatalog(database);
	if (!replica || !replica->identities.checkpoint || database.GetCatalog().IsEncrypted()) {
		return std::nullopt;
	}
	return ContentKeys(replica->identities);
}

std::optional<ContentKey> ContentKeys::FindKey(RowGroup &row_group, storage_t column, bool may_read) const {
	auto &checkpoint = *GetPresentValue(identities.checkpoint);
	auto &pointers = row_group.GetColumnStartPointers();
	auto is_stored = IsColumnStored(row_group, column);
	std::array<uint64_t, 3> pointer {};
	if (is_stored) {
		pointer = {pointers[column].block_pointer, pointers[column].offset, row_group.count};
		if (auto key = ConvertStoredKey(checkpoint.find_key(pointer)); key || !may_read) {
			return key;
		}
	}
	auto data = dynamic_cast<StandardColumnData *>(&row_group.GetRawColumnData(column));
	if (!data) {
		return std::nullopt;
	}
	if (!is_stored) {
		return ContentKey {GetReplayedKey(*data), false};
	}
	KeyWriter writer;
	BlockList blocks;
	writer.WriteObject(data->type);
	if (!WriteSegments(*data, writer, blocks) || !WriteSegments(data->GetValidityData(), writer, blocks)) {
		return std::nullopt;
	}
	auto segments = writer.ComputeKey();
	auto key = checkpoint.add_column(pointer, {const_data_ptr_cast(&segments), sizeof(segments)},
	                                 {blocks.ids.data(), blocks.ids.size()},
	                                 **GetDirectory(row_group.GetCollection().GetAttached()));
	if (!key.is_present) {
		ThrowIfCancelled();
	}
	return ConvertStoredKey(key);
}

// A replay only appends to base data, and a failed one discards the replica.
ReuseKey ContentKeys::GetReplayedKey(ColumnData &column) const {
	lock_guard<mutex> guard(identities.lock);
	auto &entry = identities.replayed_columns[&column];
	if (entry.column.expired()) {
		KeyWriter writer;
		writer.WriteText("replayed column");
		writer.WriteNumber(++last_replayed_column_id);
		auto key = writer.ComputeKey();
		entry = {column.shared_from_this(), key.high, key.low};
	}
	return {entry.high, entry.low};
}

bool IsColumnStored(RowGroup &row_group, storage_t column) {
	auto &pointers = row_group.GetColumnStartPointers();
	return column < pointers.size() && pointers[column].IsValid();
}

bool HasReplayedUpdates(RowGroup &row_group, storage_t column) {
	if (auto &is_loaded = GetLoadedFlags(row_group); is_loaded && !is_loaded[column]) {
		return false;
	}
	auto data = dynamic_cast<StandardColumnData *>(&row_group.GetRawColumnData(column));
	return !data || data->HasUpdates() || data->GetValidityData().HasUpdates();
}

} // namespace pailfs
