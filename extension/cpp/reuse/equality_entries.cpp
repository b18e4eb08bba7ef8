#include "reuse/equality_entries.hpp"

namespace pailfs {
namespace {

// ReuseCache keeps no entry above an eighth of its limit.
constexpr idx_t MIN_ENTRIES_IN_LIMIT = 10;

ReuseKey CombineKeys(ReuseKey first, ReuseKey second) {
	const ReuseKey parts[] = {first, second};
	return compute_reuse_key({const_data_ptr_cast(parts), sizeof(parts)});
}

// Returns the bytes that the build has produced.
template <class VALUE>
idx_t InsertEntry(const ReuseCache &cache, ReuseKey key, std::optional<rust::Box<VALUE>> value, idx_t max_bytes) {
	auto entry = std::make_shared<EqualityEntry<VALUE>>();
	entry->key = key;
	auto built_bytes = value ? (*value)->count_bytes() : max_bytes;
	if (built_bytes < max_bytes) {
		entry->value = std::move(value);
	}
	cache.InsertValue(key, entry, entry->value ? built_bytes : 0);
	return built_bytes;
}

} // namespace

ReuseKey ComputeIndexKey(ReuseKey column_key, idx_t row_count) {
	return CombineKeys(column_key, {0, row_count});
}

ReuseKey ComputeCopyKey(ReuseKey index_key, ReuseKey column_key) {
	return CombineKeys(index_key, column_key);
}

idx_t BuildEqualityEntry(ClientContext &context, const ReuseCache &cache, ReuseKey key, ColumnData &column,
                         idx_t row_count, optional_ptr<const RowIndex> index) {
	auto max_bytes = GetReuseLimit(*context.db) / MIN_ENTRIES_IN_LIMIT;
	auto values = ReadBaseData(context, column, row_count, max_bytes);
	if (!index) {
		return InsertEntry(cache, key, values ? std::optional(build_row_index(std::move(*values))) : std::nullopt,
		                   max_bytes);
	}
	return InsertEntry(cache, key, values ? std::optional(build_column_copy(std::move(*values), *index)) : std::nullopt,
	                   max_bytes);
}

} // namespace pailfs
