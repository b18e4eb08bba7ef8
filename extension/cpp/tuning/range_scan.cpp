#include "tuning/range_scan.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "tuning/row_blocks.hpp"

#include <numeric>

namespace pailfs {
namespace {

// A further thread needs its own hash tables, so it must get about this many rows.
constexpr idx_t ROWS_PER_THREAD = 65536;

} // namespace

RangeScan::RangeScan(ClientContext &context, const TableFunctionInitInput &input, RowGroupCollection &collection,
                     vector<ScanRange> ranges_p)
    : context(context), collection(collection), transaction(DuckTransaction::Get(context, collection.GetAttached())),
      filters(input.filters), ranges(std::move(ranges_p)), projection(input.projection_ids) {
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	for (auto &column : input.column_indexes) {
		columns.push_back(table.GetStorageIndex(column));
		types.push_back(column.IsRowIdColumn() ? LogicalType::ROW_TYPE : table.GetColumn(column.ToLogical()).Type());
	}
	if (!input.CanRemoveFilterColumns()) {
		projection.resize(columns.size());
		std::iota(projection.begin(), projection.end(), 0);
	}
	MissingBlocks::PrefetchInRounds(context, collection.GetAttached(), [&](MissingBlocks &missing) {
		for (auto &[node, rows] : ranges) {
			for (auto &column : columns) {
				if (!column.IsRowIdColumn()) {
					ListRangeBlocks(node.get().GetNode().GetRawColumnData(column), column, rows, missing);
				}
			}
		}
	});
}

idx_t RangeScan::CountUsefulThreads() const {
	idx_t row_count = 0;
	for (auto &range : ranges) {
		row_count += range.rows.end - range.rows.start;
	}
	return MinValue<idx_t>(ranges.size(), row_count / ROWS_PER_THREAD);
}

RangeScan::Reader &RangeScan::GetReader(const LocalTableFunctionState *local_state) {
	lock_guard<mutex> guard(lock);
	return readers[local_state];
}

bool RangeScan::StartNextRange(Reader &reader) {
	for (idx_t index = 0; (index = next_range_index++) < ranges.size();) {
		context.InterruptCheck();
		if (reader.all_columns.ColumnCount() == 0) {
			reader.state.Initialize(columns, context, filters);
			reader.all_columns.Initialize(context, types);
		}
		auto &[node, rows] = ranges[index];
		if (RowGroupCollection::InitializeScanInRowGroup(context, reader.state.table_state, collection, node,
		                                                 rows.start / STANDARD_VECTOR_SIZE,
		                                                 node.get().GetRowStart() + rows.end)) {
			reader.row_group = node.get().GetNode();
			return true;
		}
	}
	return false;
}

bool RangeScan::ReadChunk(const LocalTableFunctionState *local_state, DataChunk &output) {
	auto &reader = GetReader(local_state);
	ScanOptions options(transaction);
	while (reader.row_group || StartNextRange(reader)) {
		if (!reader.row_group->PrepareScan(options, reader.state.table_state)) {
			reader.state.ReleasePins();
			reader.row_group = nullptr;
			continue;
		}
		reader.all_columns.Reset();
		reader.row_group->ProcessPreparedScan(options, reader.state.table_state, reader.all_columns);
		if (reader.all_columns.size() > 0) {
			output.ReferenceColumns(reader.all_columns, projection);
			return true;
		}
	}
	return false;
}

idx_t RangeScan::CountScannedRows(const LocalTableFunctionState *local_state) {
	return GetReader(local_state).state.RowsScanned();
}

} // namespace pailfs
