#include "reuse/column_encoding.hpp"

#include "duckdb/common/types/hash.hpp"
#include "duckdb/storage/table/scan_state.hpp"

namespace pailfs {
namespace {

// Calls `visit` with a null pointer to the signed integer type that has the size of `type`.
template <class FUNCTION>
void VisitIntegerType(const LogicalType &type, FUNCTION visit) {
	switch (GetTypeIdSize(type.InternalType())) {
	case sizeof(int8_t):
		return visit(static_cast<int8_t *>(nullptr));
	case sizeof(int16_t):
		return visit(static_cast<int16_t *>(nullptr));
	case sizeof(int32_t):
		return visit(static_cast<int32_t *>(nullptr));
	default:
		return visit(static_cast<int64_t *>(nullptr));
	}
}

bool EncodeStrings(const Vector &source, idx_t row_count, ColumnValues &values, int64_t *codes) {
	auto is_string = source.GetType().InternalType() == PhysicalType::VARCHAR;
	auto &validity = FlatVector::Validity(source);
	auto input = FlatVector::GetData(source);
	// Most values repeat an earlier row's 16 bytes, which for a long string include its address.
	constexpr idx_t SLOT_BITS = 10;
	int16_t encoded_rows[1 << SLOT_BITS];
	std::fill_n(encoded_rows, 1 << SLOT_BITS, -1);
	for (idx_t row = 0; row < row_count; row++) {
		if (!validity.RowIsValid(row)) {
			codes[row] = 0;
			continue;
		}
		auto value = input + row * WIDE_VALUE_BYTES;
		auto &encoded_row =
		    encoded_rows[MurmurHash64(Load<uint64_t>(value) + Load<uint64_t>(value + 8)) >> (64 - SLOT_BITS)];
		if (encoded_row >= 0 && memcmp(value, input + idx_t(encoded_row) * WIDE_VALUE_BYTES, WIDE_VALUE_BYTES) == 0) {
			codes[row] = codes[encoded_row];
			continue;
		}
		encoded_row = int16_t(row);
		if (is_string) {
			auto &text = FlatVector::GetData<string_t>(source)[row];
			codes[row] = values.encode_string({const_data_ptr_cast(text.GetData()), text.GetSize()});
		} else {
			codes[row] = values.encode_string({value, WIDE_VALUE_BYTES});
		}
		if (codes[row] < 0) {
			return false;
		}
	}
	return true;
}

} // namespace

bool EncodeValues(const Vector &source, idx_t row_count, idx_t first_row, ColumnValues &values) {
	int64_t integers[STANDARD_VECTOR_SIZE];
	if (!HasDictionary(source.GetType())) {
		VisitIntegerType(source.GetType(), [&](auto *type) {
			using Integer = std::remove_pointer_t<decltype(type)>;
			auto input = FlatVector::GetData(source);
			for (idx_t row = 0; row < row_count; row++) {
				integers[row] = int64_t {Load<Integer>(input + row * sizeof(Integer))};
			}
		});
	} else if (!EncodeStrings(source, row_count, values, integers)) {
		return false;
	}
	values.add_integers({integers, row_count});
	auto &validity = FlatVector::Validity(source);
	for (idx_t row = 0; validity.CanHaveNull() && row < row_count; row++) {
		if (!validity.RowIsValid(row)) {
			values.mark_null(NumericCast<uint32_t>(first_row + row));
		}
	}
	return true;
}

std::optional<rust::Box<ColumnValues>> ReadBaseData(ClientContext &context, ColumnData &column, idx_t row_count,
                                                    idx_t max_bytes) {
	auto values = create_column_values(row_count, uint32_t(MinValue<idx_t>(max_bytes, UINT32_MAX)));
	TableScanOptions options;
	ColumnScanState scan(nullptr);
	scan.Initialize(context, column.type, options);
	column.InitializeScan(scan);
	DataChunk chunk;
	chunk.Initialize(context, {column.type});
	for (idx_t first_row = 0; first_row < row_count; first_row += STANDARD_VECTOR_SIZE) {
		auto count = MinValue<idx_t>(STANDARD_VECTOR_SIZE, row_count - first_row);
		chunk.Reset();
		column.ScanCount(scan, chunk.data[0], count);
		if (!EncodeValues(chunk.data[0], count, first_row, *values)) {
			return std::nullopt;
		}
	}
	return values;
}

void DecodeIntegers(const int64_t *integers, idx_t row_count, Vector &result) {
	VisitIntegerType(result.GetType(), [&](auto *type) {
		using Integer = std::remove_pointer_t<decltype(type)>;
		auto output = FlatVector::GetDataMutable(result);
		for (idx_t row = 0; row < row_count; row++) {
			Store(static_cast<Integer>(integers[row]), output + row * sizeof(Integer));
		}
	});
}

} // namespace pailfs
