// Converts between DuckDB's vectors and the integers and strings of `pailfs_duckdb::reuse::equality`.
#pragma once

#include "common.hpp"
#include "duckdb/common/vector/flat_vector.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "pailfs-extension/src/equality/bridge.rs.h"

#include <optional>

namespace pailfs {

// The size in a vector of a value that has a dictionary.
constexpr idx_t WIDE_VALUE_BYTES = 16;
static_assert(sizeof(string_t) == WIDE_VALUE_BYTES && sizeof(hugeint_t) == WIDE_VALUE_BYTES);

// Whether the values of `type` are encoded as codes of a dictionary.
inline bool HasDictionary(const LogicalType &type) {
	return GetTypeIdSize(type.InternalType()) > sizeof(int64_t);
}

// Appends `row_count` rows of the flat `source` after the `first_row` rows of `values`. Returns false if they exceed
// the limit of its dictionary.
bool EncodeValues(const Vector &source, idx_t row_count, idx_t first_row, ColumnValues &values);

// Returns the first `row_count` rows of `column` without its updates, or nullopt if their distinct strings have more
// than `max_bytes`.
std::optional<rust::Box<ColumnValues>> ReadBaseData(ClientContext &context, ColumnData &column, idx_t row_count,
                                                    idx_t max_bytes);

// Writes the bits of `integers` to the flat `result`, whose type has no dictionary.
void DecodeIntegers(const int64_t *integers, idx_t row_count, Vector &result);

// Writes `integers` to the rows of the flat `result` that are not NULL. `dictionary` is a RowIndex or a ColumnCopy, and
// must outlive the strings in `result`.
template <class DICTIONARY>
void DecodeValues(const int64_t *integers, idx_t row_count, const DICTIONARY &dictionary, Vector &result) {
	if (!HasDictionary(result.GetType())) {
		return DecodeIntegers(integers, row_count, result);
	}
	auto &validity = FlatVector::Validity(result);
	auto is_string = result.GetType().InternalType() == PhysicalType::VARCHAR;
	auto output = FlatVector::GetDataMutable(result);
	// Repeats of a code copy the row that was last decoded with the same low bits.
	constexpr int64_t SLOT_COUNT = 64;
	int64_t decoded_rows[SLOT_COUNT];
	std::fill_n(decoded_rows, SLOT_COUNT, -1);
	for (idx_t row = 0; row < row_count; row++) {
		if (!validity.RowIsValid(row)) {
			continue;
		}
		auto target = output + row * WIDE_VALUE_BYTES;
		auto &decoded_row = decoded_rows[integers[row] & (SLOT_COUNT - 1)];
		if (decoded_row >= 0 && integers[decoded_row] == integers[row]) {
			memcpy(target, output + idx_t(decoded_row) * WIDE_VALUE_BYTES, WIDE_VALUE_BYTES);
			continue;
		}
		decoded_row = int64_t(row);
		auto bytes = dictionary.get_string(integers[row]);
		if (is_string) {
			Store(string_t(const_char_ptr_cast(bytes.data()), uint32_t(bytes.size())), target);
		} else {
			memcpy(target, bytes.data(), WIDE_VALUE_BYTES);
		}
	}
}

} // namespace pailfs
