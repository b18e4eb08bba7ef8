#include "tuning/zone_scan.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/row_group_reorderer.hpp"
#include "private_members.hpp"
#include "tuning/replica_zones.hpp"
#include "tuning/zone_filters.hpp"

#include <queue>

namespace pailfs {
namespace {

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
			auto parts = ExpandPart(pending.top());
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
		// If set, the part is the zone without these extremes.
		std::optional<ZoneSplit> split;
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

	vector<Part> ExpandPart(const Part &part) const {
		auto id = part.span_id.GetIndex();
		auto span = reader.zones.get_span(id);
		if (part.split) {
			return ExpandCore(id, span, *part.split);
		}
		if (!filters.CanMatchSpan(id, span)) {
			skipped_rows += span.row_count;
			return {};
		}
		if (span.first_zone < span.end_zone) {
			return ListSpans(span.first_zone, span.end_zone);
		}
		auto split = filters.FindSplit(id);
		if (!split && order) {
			split = {order->column_idx.GetPrimaryIndex(), reader.FindStatistics(id, order->column_idx, true)};
		}
		auto is_split = split && split->statistics->core;
		filters.RecordUse(id, !is_split);
		return is_split ? SplitZone(id, span, *split) : ListRowGroups(span.first_row_group, span.end_row_group);
	}

	// Returns the zone's core, and those of its extremes that can match.
	vector<Part> SplitZone(idx_t id, const ZoneSpan &span, const ZoneSplit &split) const {
		auto has_bounds = order && order->column_idx.GetPrimaryIndex() == split.column;
		// Only an excluded core is split by another column than the order's.
		vector<Part> parts {
		    {id, span.first_row_group, has_bounds ? GetBound(*split.statistics->core) : Value(), split}};
		for (auto &[offset, statistics] : split.statistics->extremes) {
			auto index = span.first_row_group + offset;
			if (!filters.CanMatchValues(split.column, statistics)) {
				skipped_rows += reader.GetNode(index).GetNode().count;
			} else {
				reader.zones.record_extreme(id, split.column, offset);
				parts.push_back(has_bounds ? Part {{}, index, GetBound(statistics), {}} : CreateRowGroupPart(index));
			}
		}
		return parts;
	}

	vector<Part> ExpandCore(idx_t id, const ZoneSpan &span, const ZoneSplit &split) const {
		auto &extremes = split.statistics->extremes;
		if (!filters.CanMatchValues(split.column, *split.statistics->core) || !filters.CanMatchSpan(id, span)) {
			auto row_count = span.row_count;
			for (auto &extreme : extremes) {
				row_count -= reader.GetNode(span.first_row_group + extreme.first).GetNode().count;
			}
			skipped_rows += row_count;
			return {};
		}
		filters.RecordUse(id, true);
		vector<Part> parts;
		for (auto index = span.first_row_group; index < span.end_row_group; index++) {
			if (!extremes.count(index - span.first_row_group)) {
				parts.push_back(CreateRowGroupPart(index));
			}
		}
		return parts;
	}

	vector<Part> ListSpans(idx_t first_id, idx_t end_id) const {
		vector<Part> parts;
		for (auto id = first_id; id < end_id; id++) {
			parts.push_back({id, reader.zones.get_span(id).first_row_group, Value(), {}});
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
			parts.push_back(CreateRowGroupPart(index));
		}
		return parts;
	}

	Part CreateRowGroupPart(idx_t index) const {
		auto &row_group = reader.GetNode(index).GetNode();
		return {{}, index, order ? GetBound(*row_group.GetStatistics(order->column_idx)) : Value(), {}};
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

optional_ptr<RowGroupSelector> FindSelector(const TableFunctionInitInput &input) {
	auto is_table_scan = input.op && input.op->type == PhysicalOperatorType::TABLE_SCAN;
	return is_table_scan
	           ? dynamic_cast<RowGroupSelector *>(input.op->Cast<PhysicalTableScan>().function.function_info.get())
			   : nullptr;
}

// Returns the zones of the scan's table, unless they are of no use, or skipping a row group could change the result.
optional_ptr<const TableZones> FindUsableZones(TableFunctionInitInput &input) {
	auto &bind_data = input.bind_data->Cast<TableScanBindData>();
	auto &order = bind_data.order_options;
	auto &columns = input.column_ids;
	// A row number counts the rows of skipped row groups.
	if ((!input.filters && !order && !FindSelector(input)) || input.sample_options || bind_data.partitions_to_scan ||
	    std::count(columns.begin(), columns.end(), COLUMN_IDENTIFIER_ROW_NUMBER)) {
		return nullptr;
	}
	auto zones = ReplicaZones::FindZones(bind_data.table);
	auto &collection = *bind_data.table.GetStorage().GetRowGroupCollection();
	return zones && (!order || ZoneReader(*zones, collection).HasStatistics(order->column_idx)) ? zones : nullptr;
}

} // namespace

ZoneScan::ZoneScan(ClientContext &context, TableFunctionInitInput &input,
                   table_function_init_global_t initialize_scan) {
	auto zones = FindUsableZones(input);
	if (!zones) {
		stock_state = initialize_scan(context, input);
		return;
	}
	// With an order, DuckDB would load its column in every row group.
	unordered_bind_data = input.bind_data->Copy();
	auto &copy = unordered_bind_data->Cast<TableScanBindData>();
	copy.order_options.reset();
	copy.is_index_scan = false;
	auto stock_input = input;
	stock_input.bind_data = &copy;
	stock_state = initialize_scan(context, stock_input);
	if (copy.is_index_scan) {
		// As DuckDB does, for EXPLAIN ANALYZE.
		input.bind_data->CastNoConst<TableScanBindData>().is_index_scan = true;
		return;
	}
	auto &scan = GetParallelScanState(*stock_state).scan_state;
	if (scan.collection != copy.table.GetStorage().GetRowGroupCollection().get()) {
		throw InvalidInputException("pailfs: DuckDB's DuckTableScanState has an unexpected layout");
	}
	ZoneReader reader(*zones, *scan.collection);
	auto selector = FindSelector(input);
	if (auto selection = selector ? selector->SelectRanges(context, input, reader) : std::nullopt) {
		row_groups = make_shared_ptr<RowGroupSegmentTree>(*scan.collection, 0);
		vector<ScanRange> parts;
		for (auto &range : *selection) {
			auto &node = range.node.get();
			if (range.rows.end - range.rows.start == node.GetNode().count) {
				row_groups->AppendSegment(node.ReferenceNode(), node.GetRowStart());
			} else {
				parts.push_back(range);
			}
		}
		max_thread_count = selection->size() - parts.size();
		if (!parts.empty()) {
			ranges = make_uniq<RangeScan>(context, input, *scan.collection, std::move(parts));
			max_thread_count += ranges->CountUsefulThreads();
		}
		max_thread_count = MaxValue<idx_t>(max_thread_count, 1);
	} else {
		row_groups = make_shared_ptr<PrunedTree>(context, *zones, input, scan);
	}
	scan.row_groups = row_groups;
	scan.AssignRowGroup(row_groups->GetRootSegment());
}

} // namespace pailfs
