#include "tuning/change_keys.hpp"

#include "duckdb/common/types/vector.hpp"
#include "pailfs-extension/src/changes/bridge.rs.h"

namespace pailfs {
namespace {

template <class VALUE>
int64_t ComputeKey(const VALUE &value) {
	return value;
}

int64_t ComputeKey(const uint64_t &value) {
	return int64_t(MinValue<uint64_t>(value, INT64_MAX));
}

int64_t ComputeKey(const hugeint_t &value) {
	return hash_change_key({const_data_ptr_cast(&value), sizeof(value)});
}

int64_t ComputeKey(const string_t &value) {
	return hash_change_key({const_data_ptr_cast(value.GetData()), value.GetSize()});
}

template <class VALUE>
void ComputeKeys(const UnifiedVectorFormat &values, idx_t count, int64_t *keys) {
	auto data = UnifiedVectorFormat::GetData<VALUE>(values);
	for (idx_t row = 0; row < count; row++) {
		auto index = values.sel->get_index(row);
		keys[row] = values.validity.RowIsValid(index) ? ComputeKey(data[index]) : INT64_MIN;
	}
}

} // namespace

bool HasOrderedChangeKeys(const LogicalType &type) {
	switch (type.id()) {
	case LogicalTypeId::BOOLEAN:
	case LogicalTypeId::ENUM:
	case LogicalTypeId::DATE:
	case LogicalTypeId::TIME:
	case LogicalTypeId::TIMESTAMP:
	case LogicalTypeId::TIMESTAMP_SEC:
	case LogicalTypeId::TIMESTAMP_MS:
	case LogicalTypeId::TIMESTAMP_NS:
	case LogicalTypeId::TIMESTAMP_TZ:
		return true;
	default:
		return (type.IsIntegral() || type.id() == LogicalTypeId::DECIMAL) &&
		       GetTypeIdSize(type.InternalType()) <= sizeof(int64_t);
	}
}

bool HasChangeKeys(const LogicalType &type) {
	return HasOrderedChangeKeys(type) || type.id() == LogicalTypeId::UUID || type.id() == LogicalTypeId::BLOB ||
	       (type.id() == LogicalTypeId::VARCHAR && StringType::GetCollation(type).empty());
}

std::optional<int64_t> FindChangeKey(const Value &value) {
	if (value.IsNull() || !HasChangeKeys(value.type())) {
		return std::nullopt;
	}
	Vector values(value.type());
	values.Append(value);
	int64_t key = 0;
	ComputeChangeKeys(values, 1, &key);
	return key;
}

void ComputeChangeKeys(Vector &values, idx_t count, int64_t *keys) {
	UnifiedVectorFormat format;
	values.ToUnifiedFormat(format);
	switch (values.GetType().InternalType()) {
	case PhysicalType::BOOL:
	case PhysicalType::UINT8:
		return ComputeKeys<uint8_t>(format, count, keys);
	case PhysicalType::UINT16:
		return ComputeKeys<uint16_t>(format, count, keys);
	case PhysicalType::UINT32:
		return ComputeKeys<uint32_t>(format, count, keys);
	case PhysicalType::UINT64:
		return ComputeKeys<uint64_t>(format, count, keys);
	case PhysicalType::INT8:
		return ComputeKeys<int8_t>(format, count, keys);
	case PhysicalType::INT16:
		return ComputeKeys<int16_t>(format, count, keys);
	case PhysicalType::INT32:
		return ComputeKeys<int32_t>(format, count, keys);
	case PhysicalType::INT64:
		return ComputeKeys<int64_t>(format, count, keys);
	case PhysicalType::INT128:
		return ComputeKeys<hugeint_t>(format, count, keys);
	case PhysicalType::VARCHAR:
		return ComputeKeys<string_t>(format, count, keys);
	default:
		throw InvalidInputException("the type %s has no change keys", values.GetType().ToString());
	}
}

} // namespace pailfs
