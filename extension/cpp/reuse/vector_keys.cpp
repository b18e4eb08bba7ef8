#include "reuse/vector_keys.hpp"

#include "common/tables.hpp"
#include "duckdb/common/vector/flat_vector.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/storage/data_table.hpp"
#include "reuse/vector_reader.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/row_blocks.hpp"
#include "tuning/table_names.hpp"

#include <map>

namespace pailfs {
namespace {

// A comparison takes about 0.3 ms, and downloads the new column of one row group.
constexpr idx_t MAX_COMPARISON_COUNT = 256;

// Cached under the content key of the column.
struct InheritedKeys : ReusedValue {
	explicit InheritedKeys(ColumnKeys keys) : keys(std::move(keys)) {
	}
	const ColumnKeys keys;
};

// One column of the row groups with the same first row id in the two replicas.
struct RewrittenColumn {
	const TableZones &source_zones;
	SegmentNode<RowGroup> &source;
	RowGroup &target;
	storage_t column;
};

// `target` has stored `column`.
bool IsRewritten(RowGroup &source, RowGroup &target, storage_t column) {
	if (!IsColumnStored(source, column)) {
		return true;
	}
	auto old_pointer = source.GetColumnStartPointers()[column], new_pointer = target.GetColumnStartPointers()[column];
	return old_pointer.block_pointer != new_pointer.block_pointer || old_pointer.offset != new_pointer.offset;
}

// Starts with the newest rows, which the most windows have. It also carries the memoized keys of the other columns to
// `target_keys`, because a query that reuses whole zones does not ask for them, and the next checkpoint would drop
// them.
void ListRewrittenColumns(DuckTableEntry &source, DuckTableEntry &target, const ContentKeys &target_keys,
                          vector<RewrittenColumn> &columns) {
	auto source_zones = ReplicaZones::FindZones(source), target_zones = ReplicaZones::FindZones(target);
	auto &old_rows = *source.GetStorage().GetRowGroupCollection();
	auto &new_rows = *target.GetStorage().GetRowGroupCollection();
	if (!source_zones || !target_zones || old_rows.GetTypes() != new_rows.GetTypes()) {
		return;
	}
	auto old_tree = old_rows.GetRowGroups(), new_tree = new_rows.GetRowGroups();
	for (auto &usage : list_aggregated_columns(*target_zones)) {
		auto old_index = int64_t(old_tree->GetSegmentCount()) - 1, new_index = int64_t(new_tree->GetSegmentCount()) - 1;
		while (old_index >= 0 && new_index >= 0) {
			auto &old_node = *old_tree->GetSegmentByIndex(old_index),
			     &new_node = *new_tree->GetSegmentByIndex(new_index);
			auto old_start = old_node.GetRowStart(), new_start = new_node.GetRowStart();
			if (new_node.GetRowEnd() <= usage.first_row) {
				break;
			}
			auto &row_group = new_node.GetNode();
			auto is_candidate = old_start == new_start && IsColumnStored(row_group, usage.column);
			if (is_candidate && !target_keys.FindKey(row_group, usage.column, false) &&
			    columns.size() < MAX_COMPARISON_COUNT && IsRewritten(old_node.GetNode(), row_group, usage.column)) {
				columns.push_back({*source_zones, old_node, row_group, usage.column});
			}
			old_index -= old_start >= new_start;
			new_index -= new_start >= old_start;
		}
	}
}

// Compares bits, so 0.0 differs from -0.0.
bool HaveEqualValues(const Vector &left, const Vector &right, idx_t row_count) {
	auto &left_validity = FlatVector::Validity(left), &right_validity = FlatVector::Validity(right);
	auto left_bytes = FlatVector::GetData(left), right_bytes = FlatVector::GetData(right);
	auto type = left.GetType().InternalType();
	auto size = GetTypeIdSize(type);
	// Strings of up to 12 bytes are inlined, so equal ones usually have equal bytes here.
	if (!left_validity.CanHaveNull() && !right_validity.CanHaveNull() &&
	    memcmp(left_bytes, right_bytes, row_count * size) == 0) {
		return true;
	}
	auto is_value_equal = [&](idx_t row) {
		return type == PhysicalType::VARCHAR
		           ? FlatVector::GetData<string_t>(left)[row] == FlatVector::GetData<string_t>(right)[row]
				   : memcmp(left_bytes + row * size, right_bytes + row * size, size) == 0;
	};
	for (idx_t row = 0; row < row_count; row++) {
		auto is_valid = left_validity.RowIsValid(row);
		if (is_valid != right_validity.RowIsValid(row) || (is_valid && !is_value_equal(row))) {
			return false;
		}
	}
	return true;
}

// Returns `old_keys`, with `new_key` for each vector whose stored values differ from the source's updated ones.
ColumnKeys CompareVectors(ClientContext &context, const RewrittenColumn &rewritten, const ColumnKeys &old_keys,
                          ReuseKey new_key) {
	auto &source = rewritten.source.GetNode(), &target = rewritten.target;
	VectorReader old_reader(context, source.GetRawColumnData(rewritten.column), VectorReader::Values::WITH_UPDATES);
	VectorReader new_reader(context, target.GetRawColumnData(rewritten.column), VectorReader::Values::STORED);
	std::map<uint64_t, ReuseKey> exceptions;
	for (auto &[vector, key] : old_keys.exceptions) {
		exceptions[vector] = key;
	}
	for (idx_t start = 0; start < target.count; start += STANDARD_VECTOR_SIZE) {
		auto count = MinValue<idx_t>(STANDARD_VECTOR_SIZE, target.count - start);
		if (start + count > source.count ||
		    !HaveEqualValues(old_reader.ReadVector(count), new_reader.ReadVector(count), count)) {
			exceptions[start / STANDARD_VECTOR_SIZE] = new_key;
		}
	}
	ColumnKeys keys {old_keys.base, {}};
	for (auto &[vector, key] : exceptions) {
		keys.exceptions.push_back({vector, key});
	}
	return keys;
}

void CompareColumns(AttachedDatabase &source, AttachedDatabase &target, const vector<RewrittenColumn> &columns,
                    const WarmUp &warm_up) {
	auto source_keys = ContentKeys::FindKeys(source), target_keys = ContentKeys::FindKeys(target);
	if (!source_keys || !target_keys || columns.empty() || warm_up.should_stop()) {
		return;
	}
	auto connection = Connection::CreateInternal(target.GetDatabase());
	auto &context = *connection.context;
	for (auto is_source : {false, true}) {
		MissingBlocks::PrefetchInRounds(context, is_source ? source : target, [&](MissingBlocks &missing) {
			for (auto &rewritten : columns) {
				auto &row_group = is_source ? rewritten.source.GetNode() : rewritten.target;
				StorageIndex path(rewritten.column);
				ListRangeBlocks(row_group.GetRawColumnData(path), path, {0, row_group.count}, missing);
			}
		});
	}
	ReuseCache cache(target.GetDatabase(), Lever::PARTIALS);
	for (auto &rewritten : columns) {
		if (warm_up.should_stop()) {
			return;
		}
		auto stored_keys = FindStoredKeys(*source_keys, cache, rewritten.source.GetNode(), rewritten.column);
		auto content = target_keys->FindKey(rewritten.target, rewritten.column);
		if (stored_keys && content && content->is_stored) {
			auto old_keys =
			    find_vector_keys(rewritten.source_zones, rewritten.source.GetIndex(), rewritten.column, *stored_keys);
			auto entry = std::make_shared<InheritedKeys>(CompareVectors(context, rewritten, old_keys, content->key));
			cache.InsertValue(content->key, entry,
			                  sizeof(InheritedKeys) + entry->keys.exceptions.capacity() * sizeof(VectorKey));
		}
	}
}

} // namespace

std::optional<ColumnKeys> FindStoredKeys(const ContentKeys &content_keys, const ReuseCache &cache, RowGroup &row_group,
                                         storage_t column) {
	auto content = content_keys.FindKey(row_group, column);
	if (!content) {
		return std::nullopt;
	}
	auto inherited = cache.FindValue<InheritedKeys>(content->key);
	return inherited ? inherited->keys : ColumnKeys {content->key, {}};
}

void InheritVectorKeys(AttachedDatabase &source, AttachedDatabase &target, const WarmUp &warm_up) {
	auto target_keys = ContentKeys::FindKeys(target);
	if (!target_keys) {
		return;
	}
	try {
		std::map<string, reference<DuckTableEntry>> source_tables;
		for (DuckTableEntry &table : ListCommittedTables(source)) {
			if (ReplicaZones::FindZones(table)) {
				source_tables.emplace(GetQualifiedName(table), table);
			}
		}
		vector<RewrittenColumn> columns;
		for (DuckTableEntry &table : ListCommittedTables(target)) {
			if (auto entry = source_tables.find(GetQualifiedName(table)); entry != source_tables.end()) {
				ListRewrittenColumns(entry->second, table, *target_keys, columns);
			}
		}
		CompareColumns(source, target, columns, warm_up);
	} catch (std::exception &) {
		return;
	}
}

} // namespace pailfs
