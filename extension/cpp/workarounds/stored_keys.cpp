#include "workarounds/stored_keys.hpp"

#include "common/tables.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/execution/index/art/art_operator.hpp"
#include "duckdb/execution/index/index_lock.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/scan_state.hpp"

namespace pailfs {
namespace {

constexpr idx_t SAMPLE_SIZE = 4;

// Returns the committed rows among SAMPLE_SIZE evenly spaced ones. Only `column_ids` have values.
void SampleRows(DataTable &table, const vector<column_t> &column_ids, DataChunk &table_rows) {
	auto &collection = *table.GetRowGroupCollection();
	auto count = MinValue(SAMPLE_SIZE, collection.GetNextRowId());
	std::array<row_t, SAMPLE_SIZE> row_ids {};
	for (idx_t index = 0; index < count; index++) {
		row_ids[index] = NumericCast<row_t>(collection.GetNextRowId() / count * index);
	}
	vector<StorageIndex> columns;
	vector<LogicalType> types;
	for (auto column : column_ids) {
		columns.emplace_back(column);
		types.push_back(collection.GetTypes()[column]);
	}
	DataChunk values;
	values.Initialize(Allocator::DefaultAllocator(), types);
	ColumnFetchState state;
	collection.Fetch(TransactionData(MAX_TRANSACTION_ID, VisibilityBound::AllCommitted()), values, columns,
	                 Vector(LogicalType::ROW_TYPE, data_ptr_cast(row_ids.data()), count), count, state);
	// A fetched string can point into a block that only `state` pins.
	DataChunk copies;
	copies.Initialize(Allocator::DefaultAllocator(), types);
	values.Copy(copies);
	table_rows.InitializeEmpty(collection.GetTypes());
	for (idx_t index = 0; index < column_ids.size(); index++) {
		table_rows.data[column_ids[index]].Reference(copies.data[index]);
	}
	table_rows.SetChildCardinality(copies.size());
}

bool HasAllKeys(const ART &index, DataChunk &table_rows) {
	const IndexLock lock(index);
	DataChunk values;
	values.Initialize(Allocator::DefaultAllocator(), index.logical_types);
	index.ExecuteExpressions(table_rows, values);
	ArenaAllocator arena(Allocator::DefaultAllocator());
	unsafe_vector<ARTKey> keys(values.size());
	index.GenerateKeys<>(arena, values, keys);
	return std::all_of(keys.begin(), keys.end(),
	                   [&](auto &key) { return key.Empty() || ARTOperator::Lookup(index, index.tree, key, 0); });
}

} // namespace

void StoredKeys::ListIndexes(AttachedDatabase &database) {
	auto is_column = [](auto &key) { return key->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF; };
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
			if (entry->GetBindState() != IndexBindState::BOUND || entry->GetIndexType() != ART::TYPE_NAME) {
				continue;
			}
			auto oid = entry->GetIndexOid();
			auto index = entry->GetReadHandle<ART>();
			if (!std::all_of(index->unbound_expressions.begin(), index->unbound_expressions.end(), is_column)) {
				unchecked_oids.insert(oid);
			}
		}
	}
}

void StoredKeys::CheckTable(DuckTableEntry &table) {
	for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
		auto oid = entry->GetIndexOid();
		if (unchecked_oids.count(oid) == 0) {
			continue;
		}
		auto index = entry->GetReadHandle<ART>();
		DataChunk table_rows;
		SampleRows(table.GetStorage(), index->GetColumnIds(), table_rows);
		if (!HasAllKeys(*index.operator->(), table_rows)) {
			throw TransactionException("pailfs: index %s of table %s was built with other settings, or by another "
			                           "release of DuckDB, and has other keys than its expression now gives; drop it "
			                           "in a transaction of its own, and create it again",
			                           index->name, table.name);
		}
		unchecked_oids.erase(oid);
	}
}

} // namespace pailfs
