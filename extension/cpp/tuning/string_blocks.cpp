#include "tuning/string_blocks.hpp"

#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/checkpoint/string_checkpoint_state.hpp"
#include "duckdb/storage/compression/compression_segment_reader.hpp"
#include "duckdb/storage/string_uncompressed.hpp"

namespace pailfs {
namespace {

// The rows of one ZSTD frame. zstd.cpp has this constant and the layout of a segment.
constexpr idx_t ZSTD_VECTOR_SIZE = 2048;

// The blocks that follow a segment's first one, in the order of their content.
class OverflowChain {
public:
	explicit OverflowChain(ColumnSegment &segment)
	    : state(segment.GetSegmentState()->Cast<UncompressedStringSegmentState>()), ids(state.GetOnDiskBlocks()),
	      block_manager(segment.GetBlockHandle()->GetBlockManager()) {
	}

	idx_t FindPosition(block_id_t id) const {
		return NumericCast<idx_t>(std::find(ids.begin(), ids.end(), id) - ids.begin());
	}

	void AddBlocks(idx_t start, idx_t end, MissingBlocks &missing) const {
		for (auto position = start; position < MinValue<idx_t>(end, ids.size()); position++) {
			missing.AddBlock(state.GetHandle(block_manager, ids[position]));
		}
	}

private:
	UncompressedStringSegmentState &state;
	const vector<block_id_t> &ids;
	BlockManager &block_manager;
};

// A string's length is stored in its first overflow block, but it ends where the next row's string starts.
void ListOverflowStrings(ColumnSegment &segment, const BufferHandle &handle, RowRange rows, MissingBlocks &missing) {
	auto layout = StringSegmentLayout::Read(handle, segment);
	block_id_t first_id = INVALID_BLOCK, last_id = INVALID_BLOCK;
	for (auto row = rows.start; row < MinValue<idx_t>(rows.end + 1, segment.count); row++) {
		auto entry = layout.ValidateAndGetEntry(row);
		if (entry.is_overflow && (row < rows.end || first_id != INVALID_BLOCK)) {
			last_id = Load<block_id_t>(entry.data.data());
			first_id = first_id == INVALID_BLOCK ? last_id : first_id;
		}
	}
	if (first_id != INVALID_BLOCK) {
		OverflowChain chain(segment);
		chain.AddBlocks(chain.FindPosition(first_id), chain.FindPosition(last_id) + 1, missing);
	}
}

// DuckDB decompresses a frame from its start. The end of a row is estimated from the row's position in the frame.
void ListZstdPages(ColumnSegment &segment, const BufferHandle &handle, RowRange rows, MissingBlocks &missing) {
	auto reader = CompressionSegmentReader::FromSegment(handle, segment, "ZSTD segment");
	auto frame_count = (segment.count + ZSTD_VECTOR_SIZE - 1) / ZSTD_VECTOR_SIZE;
	auto page_ids = reader.ReadArray<block_id_t>(frame_count);
	auto page_offsets = reader.ReadArray<uint32_t>(frame_count);
	reader.Align(sizeof(uint64_t));
	reader.ReadArray<uint64_t>(frame_count);
	auto compressed_sizes = reader.ReadArray<uint64_t>(frame_count);
	OverflowChain chain(segment);
	for (auto frame = rows.start / ZSTD_VECTOR_SIZE; frame * ZSTD_VECTOR_SIZE < rows.end; frame++) {
		auto frame_rows = MinValue<idx_t>(segment.count - frame * ZSTD_VECTOR_SIZE, ZSTD_VECTOR_SIZE);
		auto read_rows = MinValue<idx_t>(rows.end - frame * ZSTD_VECTOR_SIZE, frame_rows);
		auto end_offset =
		    page_offsets[frame] + frame_rows * sizeof(uint32_t) + compressed_sizes[frame] * read_rows / frame_rows;
		auto further_page_count = end_offset / segment.GetBlockSize();
		if (page_ids[frame] == INVALID_BLOCK) {
			chain.AddBlocks(0, further_page_count, missing);
		} else {
			auto position = chain.FindPosition(page_ids[frame]);
			chain.AddBlocks(position, position + 1 + further_page_count, missing);
		}
	}
}

} // namespace

bool HasOverflowBlocks(ColumnSegment &segment) {
	auto type = segment.GetCompressionFunction().type;
	auto state = segment.GetSegmentState();
	return state && (type == CompressionType::COMPRESSION_UNCOMPRESSED || type == CompressionType::COMPRESSION_ZSTD) &&
	       !state->Cast<UncompressedStringSegmentState>().GetOnDiskBlocks().empty();
}

void ListStringBlocks(ColumnSegment &segment, RowRange rows, MissingBlocks &missing) {
	if (rows.start == 0 && rows.end == segment.count) {
		missing.AddBlock(segment.GetBlockHandle());
		OverflowChain(segment).AddBlocks(0, NumericLimits<idx_t>::Maximum(), missing);
		return;
	}
	if (missing.AddDependency(segment.GetBlockHandle())) {
		return;
	}
	auto handle = BufferManager::GetBufferManager(segment.GetDatabase()).Pin(segment.GetBlockHandle());
	if (segment.GetCompressionFunction().type == CompressionType::COMPRESSION_ZSTD) {
		ListZstdPages(segment, handle, rows, missing);
	} else {
		ListOverflowStrings(segment, handle, rows, missing);
	}
}

} // namespace pailfs
