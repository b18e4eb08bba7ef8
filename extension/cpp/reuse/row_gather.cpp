#include "reuse/row_gather.hpp"

#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/string_uncompressed.hpp"
#include "duckdb/storage/table/column_segment.hpp"
#include "duckdb/storage/table/scan_state.hpp"

namespace pailfs {
namespace {

// Calls `visit` with each segment of `column` that has some of `rows`, its first row, and the range of those rows.
template <class FUNCTION>
void VisitSegments(ColumnData &column, const vector<idx_t> &rows, FUNCTION visit) {
	for (idx_t start = 0; start < rows.size();) {
		auto node = column.GetSegmentTree().GetSegment(rows[start]);
		auto end_row = node->GetRowStart() + node->GetNode().count;
		idx_t end = std::lower_bound(rows.begin(), rows.end(), end_row) - rows.begin();
		visit(node->GetNode(), node->GetRowStart(), start, end);
		start = end;
	}
}

// Returns the plain array of `segment`, which `pin` then keeps in memory. Returns null if it is compressed or has
// strings.
const_data_ptr_t PinArray(ColumnSegment &segment, QueryContext context, BufferHandle &pin) {
	if (segment.GetCompressionFunction().type != CompressionType::COMPRESSION_UNCOMPRESSED ||
	    segment.GetType().InternalType() == PhysicalType::VARCHAR) {
		return nullptr;
	}
	pin = BufferManager::GetBufferManager(segment.GetDatabase()).Pin(context, segment.GetBlockHandle());
	return pin.Ptr() + segment.GetBlockOffset();
}

// Each scattered row misses the processor's caches, and a string does so twice. These loops overlap the misses.
void PrefetchValues(const_data_ptr_t values, idx_t width, const idx_t *rows, idx_t count, idx_t first_row) {
	for (idx_t index = 0; index < count; index++) {
		__builtin_prefetch(values + (rows[index] - first_row) * width);
	}
}

void PrefetchStrings(ColumnSegment &segment, ColumnFetchState &state, const idx_t *rows, idx_t count, idx_t first_row) {
	auto header = state.GetOrInsertHandle(segment).Ptr() + segment.GetBlockOffset();
	// The header has the dictionary's size and its end. A row's offset counts backwards from that end.
	auto dictionary_end = header + Load<uint32_t>(header + sizeof(uint32_t));
	auto offsets = header + UncompressedStringStorage::DICTIONARY_HEADER_SIZE;
	for (idx_t index = 0; index < count; index++) {
		__builtin_prefetch(dictionary_end -
		                   std::abs(Load<int32_t>(offsets + (rows[index] - first_row) * sizeof(int32_t))));
	}
}

} // namespace

void GatherBaseData(StandardColumnData &column, const vector<idx_t> &rows, ColumnFetchState &state, Vector &result) {
	auto width = GetTypeIdSize(column.type.InternalType());
	BufferHandle pin;
	auto output = FlatVector::GetDataMutable(result);
	VisitSegments(column, rows, [&](ColumnSegment &segment, idx_t first_row, idx_t start, idx_t end) {
		auto values = PinArray(segment, state.context, pin);
		if (values) {
			PrefetchValues(values, width, &rows[start], end - start, first_row);
		} else if (segment.GetCompressionFunction().type == CompressionType::COMPRESSION_UNCOMPRESSED) {
			PrefetchStrings(segment, state, &rows[start], end - start, first_row);
		}
		for (auto index = start; index < end; index++) {
			auto row = rows[index] - first_row;
			if (values) {
				memcpy(output + index * width, values + row * width, width);
			} else {
				segment.FetchRow(state, row_t(row), result, index);
			}
		}
	});
	VisitSegments(column.GetValidityData(), rows, [&](ColumnSegment &segment, idx_t first_row, idx_t start, idx_t end) {
		auto flags = PinArray(segment, state.context, pin);
		for (auto index = start; index < end; index++) {
			auto row = rows[index] - first_row;
			if (!flags) {
				segment.FetchRow(state, row_t(row), result, index);
			} else if ((flags[row / 8] >> row % 8 & 1) == 0) {
				FlatVector::SetNull(result, index, true);
			}
		}
	});
}

} // namespace pailfs
