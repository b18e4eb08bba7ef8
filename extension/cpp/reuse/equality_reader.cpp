#include "reuse/equality_reader.hpp"

#include "common/optional_values.hpp"
#include "duckdb/common/types/vector_cache.hpp"
#include "duckdb/common/vector/string_vector.hpp"
#include "duckdb/execution/adaptive_filter.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/storage/table/column_segment.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "private_members.hpp"
#include "reuse/key_search.hpp"
#include "reuse/row_gather.hpp"

#include <numeric>

namespace pailfs {
namespace {

// A larger piece is returned without a copy.
constexpr idx_t MAX_COPIED_ROW_COUNT = STANDARD_VECTOR_SIZE / 4;

struct EntryReference : AuxiliaryDataHolder {
	explicit EntryReference(std::shared_ptr<const ReusedValue> entry) : entry(std::move(entry)) {
	}
	std::shared_ptr<const ReusedValue> entry;
};

template <class ENTRY>
void DecodeEntry(const vector<int64_t> &integers, const ENTRY &entry, Vector &result) {
	DecodeValues(integers.data(), integers.size(), *GetPresentValue(entry->value), result);
	if (result.GetType().InternalType() == PhysicalType::VARCHAR) {
		StringVector::AddAuxiliaryData(result, make_uniq<EntryReference>(entry));
	}
}

void ApplyUpdates(TransactionData transaction, ColumnData &column, const vector<idx_t> &rows, Vector &result) {
	lock_guard<mutex> guard(GetUpdateLock(column));
	if (auto &updates = GetUpdates(column)) {
		updates->FetchRows(transaction, rows.data(), *FlatVector::IncrementalSelectionVector(), rows.size(), result, 0);
	}
}

} // namespace

EqualityReader::EqualityReader(EqualityPlan &plan)
    : plan(plan), projection(plan.input.projection_ids), max_piece_count(plan.is_drained ? STANDARD_VECTOR_SIZE : 1) {
	scan_state.Initialize(plan.columns, plan.context, plan.input.filters);
	piece.Initialize(plan.context, plan.types);
	if (!plan.input.CanRemoveFilterColumns()) {
		projection.resize(plan.columns.size());
		std::iota(projection.begin(), projection.end(), 0);
	}
}

void EqualityReader::ReadChunk(DataChunk &output) {
	idx_t row_count = 0, piece_count = 0;
	while (piece_count < max_piece_count) {
		if (!std::exchange(is_piece_pending, false) && !ReadPiece()) {
			// A chunk belongs to one batch.
			auto next_task = row_count == 0 ? plan.ClaimTask() : std::nullopt;
			if (!next_task) {
				break;
			}
			task = std::move(*next_task);
			row_group_index = 0;
		} else if (row_count == 0 && piece.size() > MAX_COPIED_ROW_COUNT) {
			return output.ReferenceColumns(piece, projection);
		} else if (row_count + piece.size() > STANDARD_VECTOR_SIZE) {
			is_piece_pending = true;
			break;
		} else if (piece.size() > 0) {
			for (idx_t index = 0; index < projection.size(); index++) {
				output.data[index].Append(piece.data[projection[index]], piece.size());
			}
			row_count += piece.size();
			piece_count++;
		}
	}
	max_piece_count = MinValue<idx_t>(max_piece_count * 2, STANDARD_VECTOR_SIZE);
	output.SetChildCardinality(row_count);
}

bool EqualityReader::ReadPiece() {
	piece.Reset();
	for (; row_group_index < task.row_groups.size(); row_group_index++, range_index = 0) {
		auto &row_group = task.row_groups[row_group_index];
		auto &node = row_group.node;
		if (range_index == 0 && !is_range_started && !StartRowGroup(row_group)) {
			continue;
		}
		for (; range_index < row_group.ranges.size(); range_index++, is_range_started = false) {
			auto [start, end, is_indexed] = row_group.ranges[range_index];
			auto is_new = !std::exchange(is_range_started, true);
			while (is_new && match_index < matches.size() && matches[match_index].row < start) {
				match_index++;
			}
			if (is_new) {
				searched_rows.reset();
			}
			if (is_new && !is_indexed && !StartUnindexedRange(node, start, end)) {
				continue;
			}
			if (is_indexed      ? ReadMatches(row_group, end)
			    : searched_rows ? ReadSearchedRows(row_group)
			                    : ScanVector(node.GetNode())) {
				return true;
			}
		}
	}
	return false;
}

// Returns false if a top-N filter has excluded the row group since it was planned.
bool EqualityReader::StartRowGroup(const RowGroupPlan &row_group) {
	plan.context.InterruptCheck();
	auto first_row = row_group.node.GetRowStart();
	// This also marks the filters that ApplyFilters skips.
	if (!row_group.node.GetNode().CheckZonemap(plan.context, scan_state.GetFilterInfo(), first_row)) {
		return false;
	}
	row_group_count++;
	plan.BuildEntries(row_group);
	match_index = 0;
	if (row_group.ranges.size() == 1 && !row_group.ranges[0].is_indexed) {
		matches.clear();
	} else if (row_group.index) {
		matches = GetPresentValue(row_group.index->value)->list_matches(*plan.filter.keys);
	} else {
		matches =
		    list_row_id_matches(*plan.filter.keys, row_t(first_row), row_t(first_row + row_group.indexed_row_count));
	}
	return true;
}

// For each vector with a match, DuckDB's scan of replayed rows decodes all strings of every column.
bool EqualityReader::StartUnindexedRange(SegmentNode<RowGroup> &node, idx_t start, idx_t end) {
	auto &key_column = plan.columns[plan.filter.position];
	auto can_gather = !key_column.IsRowIdColumn();
	for (idx_t position = 0; can_gather && position < plan.columns.size(); position++) {
		can_gather =
		    plan.columns[position].IsRowIdColumn() || !plan.GetColumnKind(node.GetNode(), position).is_compressed;
	}
	if (can_gather) {
		searched_rows = SearchKeys(plan.context, plan.transaction, node.GetNode().GetRawColumnData(key_column),
		                           plan.filter.key_values, start, end);
	}
	if (searched_rows) {
		search_index = 0;
		read_match_count += end - start;
		return !searched_rows->empty();
	}
	return RowGroupCollection::InitializeScanInRowGroup(plan.context, scan_state.table_state, plan.collection, node,
	                                                    start / STANDARD_VECTOR_SIZE, node.GetRowStart() + end);
}

bool EqualityReader::ScanVector(RowGroup &row_group) {
	ScanOptions options(plan.transaction);
	if (!row_group.PrepareScan(options, scan_state.table_state)) {
		scan_state.ReleasePins();
		return false;
	}
	row_group.ProcessPreparedScan(options, scan_state.table_state, piece);
	return true;
}

bool EqualityReader::ReadMatches(const RowGroupPlan &row_group, idx_t end_row) {
	auto candidates = matches.data() + match_index;
	auto candidate_end = candidates + MinValue<idx_t>(matches.size() - match_index, STANDARD_VECTOR_SIZE);
	candidate_end = std::partition_point(candidates, candidate_end, [&](auto &match) { return match.row < end_row; });
	auto candidate_count = idx_t(candidate_end - candidates);
	if (candidate_count == 0) {
		return false;
	}
	match_index += candidate_count;
	piece_rows.resize(candidate_count);
	std::transform(candidates, candidate_end, piece_rows.begin(), [](auto &match) { return match.row; });
	RemoveDeletedRows(row_group.node.GetNode());
	auto row_count = piece_rows.size();
	piece_matches.assign(candidates, candidates + row_count);
	for (idx_t row = 0; row_count < candidate_count && row < row_count; row++) {
		piece_matches[row] = candidates[visible_matches.get_index(row)];
	}
	read_match_count += row_count;
	ReadRows(row_group);
	return true;
}

bool EqualityReader::ReadSearchedRows(const RowGroupPlan &row_group) {
	auto &rows = GetPresentValue(searched_rows);
	auto count = MinValue<idx_t>(rows.size() - search_index, STANDARD_VECTOR_SIZE);
	if (count == 0) {
		return false;
	}
	piece_rows.assign(rows.data() + search_index, rows.data() + search_index + count);
	search_index += count;
	RemoveDeletedRows(row_group.node.GetNode());
	ReadRows(row_group);
	return true;
}

void EqualityReader::RemoveDeletedRows(RowGroup &row_group) {
	// Fetch leaves `visible_matches` unchanged if all rows are visible.
	auto row_count = row_group.Fetch(plan.transaction, piece_rows.data(), piece_rows.size(), visible_matches);
	for (idx_t row = 0; row_count < piece_rows.size() && row < row_count; row++) {
		piece_rows[row] = piece_rows[visible_matches.get_index(row)];
	}
	piece_rows.resize(row_count);
}

void EqualityReader::ReadRows(const RowGroupPlan &row_group) {
	auto row_count = piece_rows.size();
	if (row_count == 0) {
		return;
	}
	integers.resize(row_count);
	fetch_state.emplace().context = plan.context;
	for (idx_t position = 0; position < plan.columns.size(); position++) {
		ReadColumn(row_group, position);
	}
	piece.SetChildCardinality(row_count);
	ApplyFilters(row_count);
}

void EqualityReader::ReadColumn(const RowGroupPlan &row_group, idx_t position) {
	auto &column = plan.columns[position];
	auto &result = piece.data[position];
	auto &storage = row_group.node.GetNode();
	if (searched_rows && !column.IsRowIdColumn()) {
		return ReadUncopiedColumn(storage, position);
	}
	if (column.IsRowIdColumn()) {
		std::transform(piece_rows.begin(), piece_rows.end(), FlatVector::GetDataMutable<row_t>(result),
		               [&](idx_t row) { return row_t(row_group.node.GetRowStart() + row); });
	} else if (position == plan.filter.position) {
		std::transform(piece_matches.begin(), piece_matches.end(), integers.begin(),
		               [](auto &match) { return match.value; });
		DecodeEntry(integers, row_group.index, result);
	} else if (auto &copy = row_group.copies[position]) {
		rust::Slice<const RowMatch> rows {piece_matches.data(), piece_matches.size()};
		GetPresentValue(copy->value)->read_values(rows, {integers.data(), integers.size()});
		for (auto row : GetPresentValue(copy->value)->list_nulls(rows)) {
			FlatVector::SetNull(result, row, true);
		}
		DecodeEntry(integers, copy, result);
		if (HasReplayedUpdates(storage, column.GetPrimaryIndex())) {
			auto &data = storage.GetRawColumnData(column).Cast<StandardColumnData>();
			ApplyUpdates(plan.transaction, data, piece_rows, result);
			ApplyUpdates(plan.transaction, data.GetValidityData(), piece_rows, result);
		}
	} else {
		ReadUncopiedColumn(storage, position);
	}
}

void EqualityReader::ReadUncopiedColumn(RowGroup &row_group, idx_t position) {
	auto &path = plan.columns[position];
	auto &column = row_group.GetRawColumnData(path);
	auto &result = piece.data[position];
	if (auto flat = dynamic_cast<StandardColumnData *>(&column);
	    flat && !plan.GetColumnKind(row_group, position).is_compressed) {
		GatherBaseData(*flat, piece_rows, GetPresentValue(fetch_state), result);
		ApplyUpdates(plan.transaction, *flat, piece_rows, result);
		return ApplyUpdates(plan.transaction, flat->GetValidityData(), piece_rows, result);
	}
	auto vector_count = piece_rows.back() / STANDARD_VECTOR_SIZE - piece_rows[0] / STANDARD_VECTOR_SIZE + 1;
	if (!should_decode_vectors(plan.GetColumnKind(row_group, position), piece_rows.size(), vector_count)) {
		return column.FetchRows(plan.transaction, GetPresentValue(fetch_state), path, piece_rows.data(),
		                        *FlatVector::IncrementalSelectionVector(), piece_rows.size(), result, 0);
	}
	ColumnScanState scan(nullptr);
	scan.Initialize(plan.context, column.type, path, scan_state.options);
	column.InitializeScan(scan);
	VectorCache buffers(Allocator::Get(plan.context), column.type);
	Vector selected(buffers);
	SelectionVector selection(STANDARD_VECTOR_SIZE);
	idx_t next_vector_index = 0;
	for (auto row = piece_rows.begin(); row != piece_rows.end();) {
		auto vector_index = *row / STANDARD_VECTOR_SIZE;
		idx_t count = 0;
		for (; row != piece_rows.end() && *row / STANDARD_VECTOR_SIZE == vector_index; row++) {
			selection.set_index(count++, *row % STANDARD_VECTOR_SIZE);
		}
		column.Skip(scan, (vector_index - std::exchange(next_vector_index, vector_index + 1)) * STANDARD_VECTOR_SIZE);
		selected.ResetFromCache(buffers);
		column.Select(plan.transaction, vector_index, scan, selected, selection, count);
		result.Append(selected, count);
	}
}

// Evaluates the filters of all columns, the key column included, in the order of DuckDB's scan.
void EqualityReader::ApplyFilters(idx_t row_count) {
	auto &filters = scan_state.GetFilterInfo();
	SelectionVector selection;
	auto selected_count = row_count;
	for (auto index : filters.GetAdaptiveFilter()->GetPermutation()) {
		auto &filter = filters.GetFilterList()[index];
		if (!filter.IsAlwaysTrue() && selected_count > 0) {
			ColumnSegment::FilterSelection(selection, piece.data[filter.scan_column_index], *filter.filter_state,
			                               row_count, selected_count);
		}
	}
	if (selected_count == 0) {
		piece.Reset();
	} else if (selected_count < row_count) {
		piece.Slice(selection, selected_count);
	}
}

void EqualityReader::AddMetrics(OperatorMetrics &metrics) const {
	metrics.rows_scanned += read_match_count + scan_state.RowsScanned();
	metrics.row_groups_scanned += row_group_count;
	metrics.total_row_groups_to_scan = plan.collection.GetRowGroupCount();
	if (plan.indexed_count > 0) {
		metrics.AddExtraInfo("Indexed Row Groups", to_string(plan.indexed_count));
	}
}

} // namespace pailfs
