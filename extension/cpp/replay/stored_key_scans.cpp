#include "replay/stored_key_scans.hpp"

#include "duckdb/execution/index/art/art_key.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "replay/index_checksum.hpp"

namespace pailfs {
namespace {

void ScanCommittedRows(ART &index, DataTable &table, const RowCallback &callback) {
	ScanIndexedColumns(index, *table.GetRowGroupCollection(), MAX_TRANSACTION_ID, callback);
}

hash_t ComputeTableChecksum(ART &index, DataTable &table) {
	hash_t sum = 0;
	ArenaAllocator arena(Allocator::DefaultAllocator());
	unsafe_vector<ARTKey> keys(STANDARD_VECTOR_SIZE), row_id_keys(STANDARD_VECTOR_SIZE);
	ScanCommittedRows(index, table, [&](DataChunk &table_rows, Vector &row_ids) {
		DataChunk key_values;
		key_values.Initialize(Allocator::DefaultAllocator(), index.logical_types);
		index.ExecuteExpressions(table_rows, key_values);
		index.GenerateKeyVectors(arena, key_values, row_ids, keys, row_id_keys);
		for (idx_t row = 0; row < table_rows.size(); row++) {
			sum += keys[row].Empty() ? 0 : HashIndexEntry(keys[row], row_id_keys[row].GetRowId());
		}
		arena.Reset();
	});
	return sum;
}

} // namespace

void ScanIndexedColumns(const ART &index, RowGroupCollection &collection, transaction_t transaction_id,
                        const RowCallback &callback) {
	vector<StorageIndex> columns;
	vector<LogicalType> types;
	for (auto column : index.GetColumnIdSet()) {
		columns.emplace_back(column);
		types.push_back(collection.GetTypes()[column]);
	}
	columns.emplace_back(COLUMN_IDENTIFIER_ROW_ID);
	types.emplace_back(LogicalType::ROW_TYPE);
	DataChunk values, table_rows;
	values.Initialize(Allocator::DefaultAllocator(), types);
	table_rows.InitializeEmpty(collection.GetTypes());
	TableScanState state;
	state.Initialize(columns);
	collection.InitializeScan(QueryContext(), state.table_state, columns, nullptr);
	const ScanOptions options(TransactionData(transaction_id, VisibilityBound::AllCommitted()));
	for (; state.table_state.Scan(options, values); values.Reset()) {
		for (idx_t position = 0; position + 1 < columns.size(); position++) {
			table_rows.data[columns[position].GetPrimaryIndex()].Reference(values.data[position]);
		}
		table_rows.SetChildCardinality(values.size());
		callback(table_rows, values.data.back());
	}
}

bool HasKeysOfTable(ART &index, DataTable &table) {
	try {
		return ComputeIndexChecksum(index) == ComputeTableChecksum(index, table);
	} catch (std::exception &exception) {
		auto type = ErrorData(exception).Type();
		// An expression whose name now resolves to a column of another type fails with an internal error.
		if (type != ExceptionType::OUT_OF_MEMORY && type != ExceptionType::INTERNAL &&
		    !Exception::IsExecutionError(type)) {
			throw;
		}
		return false;
	}
}

void AppendKeysOfTable(ART &index, DataTable &table) {
	ScanCommittedRows(index, table, [&](DataChunk &table_rows, Vector &row_ids) {
		if (auto error = index.BoundIndex::Append(table_rows, row_ids); error.HasError()) {
			error.Throw();
		}
	});
}

} // namespace pailfs
