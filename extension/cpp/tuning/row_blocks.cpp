#include "tuning/row_blocks.hpp"

#include "common/tables.hpp"
#include "duckdb/storage/table/geo_column_data.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "duckdb/storage/table/variant_column_data.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// Ascending, and relative to the start of their column.
using RowRanges = vector<RowRange>;

void AppendRange(RowRanges &ranges, idx_t start, idx_t end) {
	if (!ranges.empty() && start <= ranges.back().end) {
		ranges.back().end = MaxValue(ranges.back().end, end);
	} else if (start < end) {
		ranges.push_back({start, end});
	}
}

// Calls `visit(segment, range)` for each part of `ranges` that lies in a stored segment of `column` itself.
template <class FUNCTION>
void VisitStoredSegments(ColumnData &column, const RowRanges &ranges, FUNCTION visit) {
	auto &tree = column.GetSegmentTree();
	optional_ptr<SegmentNode<ColumnSegment>> node;
	for (auto [start, end] : ranges) {
		while (start < end) {
			if (!node || start >= node->GetRowEnd()) {
				// A failed commit destroys its segments, which follow all stored ones, under this lock.
				auto lock = tree.Lock();
				idx_t index = 0;
				if (!tree.TryGetSegmentIndex(lock, start, index)) {
					return;
				}
				node = tree.GetSegmentByIndex(lock, NumericCast<int64_t>(index));
				if (node->GetNode().GetSegmentType() != ColumnSegmentType::PERSISTENT) {
					return;
				}
			}
			auto part_end = MinValue(end, node->GetRowEnd());
			visit(node->GetNode(), RowRange {start - node->GetRowStart(), part_end - node->GetRowStart()});
			start = part_end;
		}
	}
}

void ListSegmentBlocks(ColumnData &column, const RowRanges &ranges, MissingBlocks &missing) {
	VisitStoredSegments(column, ranges, [&](ColumnSegment &segment, RowRange range) {
		if (HasOverflowBlocks(segment)) {
			ListStringBlocks(segment, range, missing);
		} else {
			missing.AddBlock(segment.GetBlockHandle());
		}
	});
}

// Returns the ranges of the child column that hold the elements of the lists in `ranges`. While a list's offsets are
// not loaded, it assumes that all lists have the same length, which mostly finds the right block a round trip sooner.
RowRanges FindListElements(ListColumnData &column, const RowRanges &ranges, MissingBlocks &missing) {
	auto elements_per_row = double(GetListChild(column)->count) / double(column.count);
	Vector offset(LogicalType::UBIGINT, 1);
	ColumnFetchState state;
	// The column stores the end of each row's list.
	auto find_list_start = [&](idx_t row) {
		auto start = idx_t(elements_per_row * double(row));
		auto previous_row = row == 0 ? RowRanges() : RowRanges {{row - 1, row}};
		VisitStoredSegments(column, previous_row, [&](ColumnSegment &segment, RowRange range) {
			if (!missing.AddDependency(segment.GetBlockHandle())) {
				segment.FetchRow(state, NumericCast<row_t>(range.start), offset, 0);
				start = FlatVector::GetData<uint64_t>(offset)[0];
			}
		});
		return start;
	};
	RowRanges elements;
	for (auto [start, end] : ranges) {
		auto first_element = find_list_start(start);
		AppendRange(elements, first_element, find_list_start(end));
	}
	return elements;
}

// `path` selects one field of a struct if it is a pushed-down extract. DuckDB fetches all fields otherwise.
void ListColumnBlocks(ColumnData &column, const StorageIndex &path, const RowRanges &ranges, MissingBlocks &missing) {
	if (auto standard = dynamic_cast<StandardColumnData *>(&column)) {
		ListSegmentBlocks(column, ranges, missing);
		ListSegmentBlocks(standard->GetValidityData(), ranges, missing);
	} else if (auto list = dynamic_cast<ListColumnData *>(&column)) {
		ListSegmentBlocks(*GetListValidity(*list), ranges, missing);
		ListColumnBlocks(*GetListChild(*list), StorageIndex(), FindListElements(*list, ranges, missing), missing);
	} else if (auto structure = dynamic_cast<StructColumnData *>(&column)) {
		ListSegmentBlocks(*GetStructValidity(*structure), ranges, missing);
		auto &fields = GetStructFields(*structure);
		if (path.IsPushdownExtract()) {
			auto &field_path = path.GetChildIndex(0);
			ListColumnBlocks(*fields[field_path.GetPrimaryIndex()], field_path, ranges, missing);
			return;
		}
		for (auto &field : fields) {
			ListColumnBlocks(*field, path, ranges, missing);
		}
	} else if (auto array = dynamic_cast<ArrayColumnData *>(&column)) {
		ListSegmentBlocks(*GetArrayValidity(*array), ranges, missing);
		auto array_size = ArrayType::GetSize(column.type);
		RowRanges elements;
		for (auto [start, end] : ranges) {
			AppendRange(elements, start * array_size, end * array_size);
		}
		ListColumnBlocks(*GetArrayChild(*array), StorageIndex(), elements, missing);
	} else if (auto geometry = dynamic_cast<GeoColumnData *>(&column)) {
		ListColumnBlocks(*geometry->base_column, StorageIndex(), ranges, missing);
	} else if (auto variant = dynamic_cast<VariantColumnData *>(&column); variant && !path.IsPushdownExtract()) {
		ListSegmentBlocks(*variant->validity, ranges, missing);
		for (auto &child : variant->sub_columns) {
			ListColumnBlocks(*child, path, ranges, missing);
		}
	}
}

RowRanges FindVisibleRows(RowGroup &row_group, TransactionData transaction, const vector<idx_t> &rows) {
	SelectionVector selection(rows.size());
	auto visible_count = row_group.Fetch(transaction, rows.data(), rows.size(), selection);
	RowRanges ranges;
	for (idx_t index = 0; index < visible_count; index++) {
		auto row = rows[visible_count == rows.size() ? index : selection.get_index(index)];
		AppendRange(ranges, row, row + 1);
	}
	return ranges;
}

} // namespace

void ListRowBlocks(RowGroupCollection &collection, TransactionData transaction, const row_t *row_ids, idx_t row_count,
                   const vector<StorageIndex> &columns, MissingBlocks &missing) {
	for (idx_t position = 0; position < row_count;) {
		auto node = FindRowGroup(collection, NumericCast<idx_t>(row_ids[position]));
		if (!node) {
			position++;
			continue;
		}
		vector<idx_t> rows;
		do {
			rows.push_back(NumericCast<idx_t>(row_ids[position++]) - node->GetRowStart());
		} while (position < row_count && NumericCast<idx_t>(row_ids[position]) < node->GetRowEnd());
		auto ranges = FindVisibleRows(node->GetNode(), transaction, rows);
		for (auto &column : columns) {
			if (!ranges.empty() && !column.IsRowIdColumn() && !column.IsRowNumberColumn()) {
				ListColumnBlocks(node->GetNode().GetRawColumnData(column), column, ranges, missing);
			}
		}
	}
}

void ListRangeBlocks(ColumnData &column, const StorageIndex &path, RowRange rows, MissingBlocks &missing) {
	ListColumnBlocks(column, path, {rows}, missing);
}

} // namespace pailfs
