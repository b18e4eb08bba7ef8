#include "replay/verified_index.hpp"

#include "duckdb/execution/index/fixed_size_allocator.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"

namespace pailfs {
namespace {

// The suffix must change whenever IndexSession can bind a stored index to other keys than before.
constexpr const char *RECORD_OPTION = "pailfs_verified_iteration_2";
// The only record that earlier releases know. They can order several schemas of an index differently.
constexpr const char *COMPATIBLE_RECORD_OPTION = "pailfs_verified_iteration";
// DuckDB scans only the type ART.
constexpr const char *DISABLED_TYPE_NAME = "PAILFS_UNVERIFIED";

uint64_t GetIteration(AttachedDatabase &database) {
	return database.GetStorageManager().GetBlockManager().Cast<SingleFileBlockManager>().GetCheckpointIteration();
}

} // namespace

VerifiedIndex::VerifiedIndex(const ART &definition, IndexConstraintType constraint_type, const IndexStorageInfo &info)
    : ART(definition.name, constraint_type, definition.GetColumnIds(), definition.table_io_manager,
	      definition.unbound_expressions, definition.db, nullptr, info) {
	storage_version = definition.storage_version;
}

unique_ptr<VerifiedIndex> VerifiedIndex::TakeKeys(ART &source) {
	// The constructor derives the prefix length from the first allocator's segment size.
	IndexStorageInfo info(source.name);
	info.root = source.tree.Get();
	info.allocator_infos.emplace_back().segment_size = (*source.allocators)[0]->GetSegmentSize();
	auto index = make_uniq<VerifiedIndex>(source, source.GetConstraintType(), info);
	std::swap(index->allocators, source.allocators);
	return index;
}

bool VerifiedIndex::HasRecord(const IndexStorageInfo &info, AttachedDatabase &database, bool has_several_schemas) {
	auto is_current = [&](const char *option) {
		auto record = info.options.find(option);
		return record != info.options.end() && record->second.GetValue<uint64_t>() == GetIteration(database);
	};
	return is_current(RECORD_OPTION) || (!has_several_schemas && is_current(COMPATIBLE_RECORD_OPTION));
}

void VerifiedIndex::DisableIndex() {
	index_type = DISABLED_TYPE_NAME;
}

bool VerifiedIndex::IsDisabled() const {
	return index_type != TYPE_NAME;
}

ErrorData VerifiedIndex::Append(IndexLock &lock, DataChunk &table_rows, Vector &row_ids) {
	return IsDisabled() ? ErrorData() : ART::Append(lock, table_rows, row_ids);
}

ErrorData VerifiedIndex::Append(IndexLock &lock, DataChunk &table_rows, Vector &row_ids, IndexAppendInfo &info) {
	return IsDisabled() ? ErrorData() : ART::Append(lock, table_rows, row_ids, info);
}

idx_t VerifiedIndex::TryDelete(IndexLock &lock, DataChunk &table_rows, Vector &row_ids,
                               optional_ptr<SelectionVector> deleted_rows,
                               optional_ptr<SelectionVector> remaining_rows) {
	return IsDisabled() ? table_rows.size() : ART::TryDelete(lock, table_rows, row_ids, deleted_rows, remaining_rows);
}

void VerifiedIndex::VerifyAppend(DataChunk &table_rows, IndexAppendInfo &info, optional_ptr<ConflictManager> manager) {
	if (!IsDisabled()) {
		ART::VerifyAppend(table_rows, info, manager);
	}
}

IndexStorageInfo VerifiedIndex::SerializeToDisk(QueryContext context, const case_insensitive_map_t<Value> &options) {
	auto info = ART::SerializeToDisk(context, options);
	if (!IsDisabled() && !HasLegacyGeometryKeys()) {
		auto has_only_columns = std::all_of(unbound_expressions.begin(), unbound_expressions.end(), [](auto &key) {
			return key->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
		});
		info.options[has_only_columns ? COMPATIBLE_RECORD_OPTION : RECORD_OPTION] =
		    Value::UBIGINT(GetIteration(db) + 1);
	}
	return info;
}

unique_ptr<BoundIndex> VerifiedIndex::CreateEmptyCopy(IndexConstraintType constraint_type) const {
	auto copy = make_uniq<VerifiedIndex>(*this, constraint_type);
	copy->index_type = index_type;
	return std::move(copy);
}

} // namespace pailfs
