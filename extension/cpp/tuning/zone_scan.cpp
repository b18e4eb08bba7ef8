#include "tuning/zone_scan.hpp"

#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/table_filter_set.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_reorderer.hpp"
#include "private_members.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/zone_reader.hpp"
#include "workarounds/index_builds.hpp"

#include <queue>

namespace pailfs {
namespace {

bool IsExcluded(FilterPropagateResult result) {
	return result == FilterPropagateResult::FILTER_ALWAYS_FALSE ||
	       result == FilterPropagateResult::FILTER_FALSE_OR_NULL;
}

// The filters of a scan that zones can evaluate.
class ZoneFilters {
public:
	ZoneFilters(ClientContext &context, ZoneReader &reader, TableFunctionInitInput &input)
	    : context(context), reader(reader) {
		if (!input.filters) {
			return;
		}
		auto &table = input.bind_data->Cast<TableScanBindData>().table;
		for (auto &entry : *input.filters) {
			auto column = table.GetStorageIndex(input.column_indexes[entry.GetIndex().GetIndex()]);
			if (column.IsRowIdColumn()) {
				row_id_filter = &entry.Filter();
			} else if (reader.HasStatistics(column)) {
				filters.push_back({column, &ExpressionFilter::GetExpressionFilter(entry.Filter(), "ZoneFilters")});
			}
		}
	}

	// Whether a row of the span `id` can pass. Reads statistics only for a zone that the known ones do not exclude.
	bool CanMatch(idx_t id, const ZoneSpan &span) {
		if (row_id_filter && IsExcluded(RowGroup::CheckRowIdFilter(*row_id_filter, span.first_row, span.end_row))) {
			return false;
		}
		auto is_zone = span.first_zone == span.end_zone;
		for (auto filter = filters.begin(); filter != filters.end(); ++filter) {
			auto merged = reader.FindStatistics(id, filter->column, is_zone);
			if (merged && IsExcluded(filter->expression->CheckStatistics(context, merged->statistics))) {
				reader.zones.record_use(id, filter->column.GetPrimaryIndex(), false);
				// The next span is probably excluded by the same filter.
				std::rotate(filters.begin(), filter, filter + 1);
				return false;
			}
		}
		for (auto filter = filters.begin(); is_zone && filter != filters.end(); ++filter) {
			reader.zones.record_use(id, filter->column.GetPrimaryIndex(), true);
		}
		return true;
	}

private:
	struct Filter {
		StorageIndex column;
		const ExpressionFilter *expression;
	};

	ClientContext &context;
	ZoneReader &reader;
	optional_ptr<const TableFilter> row_id_filter;
	vector<Filter> filters;
};

// A lazily loaded segment tree. `pending` is a queue of regions, zones and row groups, whose first entry is expanded
// until it is a row group. Filters are evaluated at each expansion, because a top-N filter tightens during the scan.
class PrunedTree : public RowGroupSegmentTree {
public:
	PrunedTree(ClientContext &context, const TableZones &zones, TableFunctionInitInput &input,
	           ParallelCollectionScanState &scan)
	    : RowGroupSegmentTree(*scan.collection, 0), context(context), reader(zones, collection),
	      filters(context, reader, input), skipped_rows(scan.skipped_rows),
	      order(input.bind_data->Cast<TableScanBindData>().order_options.get()), pending(IsLater {order}) {
		finished_loading = false;
		AddParts(ListSpans(zones.get_first_region(), zones.get_end_region()));
		AddParts(ListRowGroups(reader.GetTailIndex(), reader.tree->GetSegmentCount()));
	}

protected:
	// After an exception, the query's other threads continue for a while, so a part is removed only after its reads.
	optional<LoadedSegment<RowGroup>> LoadSegment() const override {
		while (!pending.empty() && pending.top().span_id.IsValid()) {
			context.InterruptCheck();
			auto id = pending.top().span_id.GetIndex();
			auto span = reader.zones.get_span(id);
			vector<Part> parts;
			if (!filters.CanMatch(id, span)) {
				skipped_rows += span.row_count;
			} else if (span.first_zone < span.end_zone) {
				parts = ListSpans(span.first_zone, span.end_zone);
			} else {
				parts = ListRowGroups(span.first_row_group, span.end_row_group);
			}
			pending.pop();
			AddParts(std::move(parts));
		}
		if (pending.empty()) {
			finished_loading = true;
			return nullopt;
		}
		auto &node = reader.GetNode(pending.top().first_row_group);
		pending.pop();
		return LoadedSegment<RowGroup>(node.ReferenceNode(), node.GetRowStart());
	}

private:
	struct Part {
		// Invalid for a row group.
		optional_idx span_id;
		idx_t first_row_group;
		// The first value in the scan's order. NULL if it is unknown, or if there is no order.
		Value bound;
	};
	struct IsLater {
		bool operator()(const Part &left, const Part &right) const {
			if (left.bound.IsNull() != right.bound.IsNull()) {
				return right.bound.IsNull() == (order->null_order == OrderByNullType::NULLS_FIRST);
			}
			if (left.bound.IsNull() || left.bound == right.bound) {
				return left.first_row_group > right.first_row_group;
			}
			return (order->order_type == OrderType::DESCENDING) == (left.bound < right.bound);
		}
		const RowGroupOrderOptions *order;
	};

	Value GetBound(const BaseStatistics &statistics) const {
		auto is_null_first = order->null_order == OrderByNullType::NULLS_FIRST && statistics.CanHaveNull();
		return is_null_first ? Value()
		                     : RowGroupReorderer::RetrieveStat(statistics, order->order_by, order->column_type);
	}

	vector<Part> ListSpans(idx_t first_id, idx_t end_id) const {
		vector<Part> parts;
		for (auto id = first_id; id < end_id; id++) {
			parts.push_back({id, reader.zones.get_span(id).first_row_group, Value()});
			if (order) {
				context.InterruptCheck();
				parts.back().bound = GetBound(reader.FindStatistics(id, order->column_idx, true)->statistics);
				reader.zones.record_use(id, order->column_idx.GetPrimaryIndex(), false);
			}
		}
		return parts;
	}

	vector<Part> ListRowGroups(idx_t first_index, idx_t end_index) const {
		vector<Part> parts;
		for (auto index = first_index; index < end_index; index++) {
			auto &row_group = reader.GetNode(index).GetNode();
			parts.push_back({{}, index, order ? GetBound(*row_group.GetStatistics(order->column_idx)) : Value()});
		}
		return parts;
	}

	void AddParts(vector<Part> parts) const {
		for (auto &part : parts) {
			pending.push(std::move(part));
		}
	}

	ClientContext &context;
	mutable ZoneReader reader;
	mutable ZoneFilters filters;
	atomic<idx_t> &skipped_rows;
	// It has no offset and no row limit, so it cannot change a result. See ClearRowGroupPruning.
	const RowGroupOrderOptions *order;
	mutable std::priority_queue<Part, std::vector<Part>, IsLater> pending;
};

// Returns the zones of the scan's table, unless they are of no use, or skipping a row group could change the result.
optional_ptr<const TableZones> FindUsableZones(TableFunctionInitInput &input) {
	auto &bind_data = input.bind_data->Cast<TableScanBindData>();
	auto &order = bind_data.order_options;
	auto &columns = input.column_ids;
	// A row number counts the rows of skipped row groups.
	if ((!input.filters && !order) || input.sample_options || bind_data.partitions_to_scan ||
	    std::count(columns.begin(), columns.end(), COLUMN_IDENTIFIER_ROW_NUMBER)) {
		return nullptr;
	}
	auto zones = ReplicaZones::FindZones(bind_data.table);
	auto &collection = *bind_data.table.GetStorage().GetRowGroupCollection();
	return zones && (!order || ZoneReader(*zones, collection).HasStatistics(order->column_idx)) ? zones : nullptr;
}

} // namespace

const TableFunction &GetStockScan() {
	static const auto function = TableScanFunction::GetFunction();
	return function;
}

ZoneScan::ZoneScan(ClientContext &context, TableFunctionInitInput &input) {
	auto zones = FindUsableZones(input);
	if (!zones) {
		stock_state = IndexBuilds::InitializeScan(context, input);
		return;
	}
	// With an order, DuckDB would load its column in every row group.
	unordered_bind_data = input.bind_data->Copy();
	auto &copy = unordered_bind_data->Cast<TableScanBindData>();
	copy.order_options.reset();
	copy.is_index_scan = false;
	auto stock_input = input;
	stock_input.bind_data = &copy;
	stock_state = GetStockScan().init_global(context, stock_input);
	if (copy.is_index_scan) {
		// As DuckDB does, for EXPLAIN ANALYZE.
		input.bind_data->CastNoConst<TableScanBindData>().is_index_scan = true;
		return;
	}
	auto &scan = GetParallelScanState(*stock_state).scan_state;
	if (scan.collection != copy.table.GetStorage().GetRowGroupCollection().get()) {
		throw InvalidInputException("pailfs: DuckDB's DuckTableScanState has an unexpected layout");
	}
	scan.row_groups = row_groups = make_shared_ptr<PrunedTree>(context, *zones, input, scan);
	scan.AssignRowGroup(row_groups->GetRootSegment());
}

} // namespace pailfs
