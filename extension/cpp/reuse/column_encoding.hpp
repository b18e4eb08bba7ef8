// Converts between DuckDB's vectors and the integers and strings of `pailfs_duckdb::reuse::equality`.
#pragma once

#include "common.hpp"
#include "duckdb/common/vector/flat_vector.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "pailfs-extension/src/equality/bridge.rs.h"

#include <optional>

namespace pailfs {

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
	for (idx_t row = 0; row < row_count; row++) {
		if (!validity.RowIsValid(row)) {
			continue;
		}
		auto bytes = dictionary.get_string(integers[row]);
		if (is_string) {
			reinterpret_cast<string_t *>(output)[row] = {const_char_ptr_cast(bytes.data()), uint32_t(bytes.size())};
		} else {
			memcpy(output + row * sizeof(hugeint_t), bytes.data(), sizeof(hugeint_t));
		}
	}
}

} // namespace pailfs
