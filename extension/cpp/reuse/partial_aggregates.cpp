#include "reuse/partial_aggregates.hpp"

#include "common/thread_values.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_explain.hpp"
#include "duckdb/planner/operator/logical_filter.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"
#include "reuse/partial_fragment.hpp"
#include "reuse/partial_operators.hpp"
#include "reuse/settings_version.hpp"

namespace pailfs {
namespace {

// A shorter window is mostly its two edges, which are scanned anyway.
constexpr idx_t MIN_ROW_GROUP_COUNT = 4;
// A probe side of this size may become the build side, which each execution hashes twice.
constexpr idx_t MAX_SWAPPED_ROW_COUNT = 5000;
// A build side may have this many times the rows that its estimate may have.
constexpr idx_t ESTIMATE_ERROR_FACTOR = 4;

// The outermost statement that this thread has begun to bind, until it is optimized.
struct PlannedStatement {
	weak_ptr<Binder> binder;
	idx_t settings_version = 0;
};

PlannedStatement &GetPlannedStatement() {
	return GetThreadValue<PlannedStatement, PlannedStatement>();
}

// Whether `plan` becomes a physical plan. A client's ExtractPlan runs in no query, and `json_serialize_plan` inside the
// planning or the execution of another statement. An exported plan must have only DuckDB's operators.
bool IsPlanOfActiveQuery(Optimizer &optimizer, LogicalOperator &plan) {
	auto &query = GetActiveQuery(optimizer.GetContext());
	auto is_exported = plan.type == LogicalOperatorType::LOGICAL_EXPLAIN &&
	                   plan.Cast<LogicalExplain>().explain_type == ExplainType::EXPLAIN_SQL;
	return query && !query->prepared && !is_exported && GetPlannedStatement().binder.lock().get() == &optimizer.binder;
}

unique_ptr<Expression> CreateReference(const LogicalType &type, TableIndex table, idx_t column) {
	return make_uniq<BoundColumnRefExpression>(type, ColumnBinding(table, ProjectionIndex(column)));
}

optional_ptr<JoinFilterPushdownInfo> FindPushdown(LogicalOperator &node) {
	auto is_join = node.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN ||
	               node.type == LogicalOperatorType::LOGICAL_DELIM_JOIN;
	return is_join ? node.Cast<LogicalComparisonJoin>().filter_pushdown.get() : nullptr;
}

// Returns the references to the scan's run-time filters in the fragment's own joins.
vector<reference<shared_ptr<DynamicTableFilterSet>>> ListOwnJoinFilters(PartialFragment &fragment) {
	vector<reference<shared_ptr<DynamicTableFilterSet>>> references;
	for (auto node : fragment.path) {
		if (auto pushdown = FindPushdown(node)) {
			for (auto &target : pushdown->probe_info) {
				if (target.dynamic_filters && target.dynamic_filters == fragment.scan.dynamic_filters) {
					references.push_back(target.dynamic_filters);
				}
			}
		}
	}
	return references;
}

// Whether enough row groups can pass `windows`. It starts at the end, where most windows are.
bool HasEnoughRowGroups(ClientContext &context, ZoneReader &reader, const vector<RangeFilter> &windows) {
	auto can_match = [&](auto find_statistics) {
		return std::none_of(windows.begin(), windows.end(), [&](const RangeFilter &window) {
			auto statistics = find_statistics(window.column);
			return statistics && window.CheckStatistics(context, *statistics) == Verdict::NO_ROW_PASSES;
		});
	};
	idx_t count = 0;
	for (auto index = reader.tree->GetSegmentCount(); index-- > reader.GetTailIndex() && count < MIN_ROW_GROUP_COUNT;) {
		count += can_match([&](auto &column) { return reader.GetNode(index).GetNode().GetStatistics(column); });
	}
	for (auto id = reader.zones.get_end_region();
	     id-- > reader.zones.get_first_region() && count < MIN_ROW_GROUP_COUNT;) {
		auto span = reader.zones.get_span(id);
		auto can_match_span = can_match([&](auto &column) { return reader.FindBounds(id, column, false); });
		count += can_match_span ? span.end_row_group - span.first_row_group : 0;
	}
	return count >= MIN_ROW_GROUP_COUNT;
}

// Returns null if the plan must stay as it is. `has_outer_filter` says whether a join above it filters the scan.
shared_ptr<PartialQuery> AdmitQuery(ClientContext &context, PartialFragment &fragment, bool has_outer_filter) {
	auto query = make_shared_ptr<PartialQuery>();
	query->settings_version = GetPlannedStatement().settings_version;
	try {
		fragment.DescribeQuery(*query);
	} catch (NotImplementedException &) {
		return nullptr;
	} catch (SerializationException &) {
		return nullptr;
	}
	// Without that filter, the expressions would get rows that DuckDB's plan skips.
	if (has_outer_filter && fragment.CanThrow()) {
		return nullptr;
	}
	ZoneReader reader(fragment.zones, *fragment.scan.GetTable()->GetStorage().GetRowGroupCollection());
	vector<RangeFilter> windows;
	auto key =
	    PartialQuery::SeparateWindows(context, reader, false, query->fragment_key, query->range_filters, windows);
	ReuseCache cache(*context.db, Lever::PARTIALS);
	query->admission = cache.FindValue<CachedAdmission>(key);
	if ((!query->admission && cache.CountRequest(key) < 2) || !fragment.IsDeterministic(context) ||
	    !HasEnoughRowGroups(context, reader, windows)) {
		return nullptr;
	}
	if (!query->admission) {
		auto admission = std::make_shared<CachedAdmission>();
		cache.InsertValue(key, admission, sizeof(CachedAdmission));
		query->admission = std::move(admission);
	}
	return query->admission->state->admit_plan() ? query : nullptr;
}

// A filter from an operator above the aggregate would make the recorded partials incomplete.
void RemoveOuterFilters(PartialFragment &fragment) {
	auto &scan = fragment.scan;
	auto references = ListOwnJoinFilters(fragment);
	scan.dynamic_filters = references.empty() ? nullptr : make_shared_ptr<DynamicTableFilterSet>();
	for (auto reference : references) {
		reference.get() = scan.dynamic_filters;
	}
	vector<pair<ProjectionIndex, Expressions>> replacements;
	for (auto &entry : scan.table_filters) {
		auto conjuncts = ListConjuncts(*ExpressionFilter::GetExpressionFilter(entry.Filter(), "pailfs").expr);
		if (std::any_of(conjuncts.begin(), conjuncts.end(), IsDynamicFilter)) {
			replacements.emplace_back(entry.GetIndex(), Expressions());
			for (const Expression &conjunct : conjuncts) {
				if (!IsDynamicFilter(conjunct)) {
					replacements.back().second.push_back(conjunct.Copy());
				}
			}
		}
	}
	for (auto &[position, conjuncts] : replacements) {
		scan.table_filters.RemoveFilterByColumnIndex(position);
		for (auto &conjunct : conjuncts) {
			scan.table_filters.PushFilter(position, make_uniq<ExpressionFilter>(std::move(conjunct)));
		}
	}
	scan.bind_data->Cast<TableScanBindData>().order_options.reset();
}

// Adds the row id to the scan and to `path[index]` and the operators between them. Returns its binding there.
ColumnBinding AddRowId(PartialFragment &fragment, idx_t index) {
	if (index == fragment.path.size()) {
		auto &scan = fragment.scan;
		ColumnBinding row_id(scan.table_index, scan.AddColumnId(COLUMN_IDENTIFIER_ROW_ID));
		if (!scan.projection_ids.empty()) {
			scan.projection_ids.push_back(row_id.column_index);
		}
		return row_id;
	}
	auto &node = fragment.path[index].get();
	auto old_bindings = node.children[0]->GetColumnBindings();
	auto row_id = AddRowId(fragment, index + 1);
	if (node.type == LogicalOperatorType::LOGICAL_PROJECTION) {
		node.expressions.push_back(make_uniq<BoundColumnRefExpression>(LogicalType::ROW_TYPE, row_id));
		return {node.Cast<LogicalProjection>().table_index, ProjectionIndex(node.expressions.size() - 1)};
	}
	if (node.type == LogicalOperatorType::LOGICAL_CROSS_PRODUCT) {
		return row_id;
	}
	auto &map = node.type == LogicalOperatorType::LOGICAL_FILTER ? node.Cast<LogicalFilter>().projection_map
	                                                             : node.Cast<LogicalJoin>().left_projection_map;
	auto bindings = node.children[0]->GetColumnBindings();
	auto find_index = [&](ColumnBinding binding) {
		return ProjectionIndex(idx_t(std::find(bindings.begin(), bindings.end(), binding) - bindings.begin()));
	};
	for (auto &entry : map) {
		entry = find_index(old_bindings[entry.GetIndex()]);
	}
	if (!map.empty()) {
		map.push_back(find_index(row_id));
	}
	return row_id;
}

void InsertParent(unique_ptr<LogicalOperator> &plan, unique_ptr<LogicalOperator> parent) {
	parent->SetEstimatedCardinality(plan->estimated_cardinality);
	parent->children.push_back(std::move(plan));
	plan = std::move(parent);
}

void DigestJoinedRows(PartialFragment &fragment, const shared_ptr<PartialQuery> &query) {
	auto max_row_count = ESTIMATE_ERROR_FACTOR * GetJoinedRowLimit(*fragment.scan.GetTable());
	for (idx_t index = 0; index < fragment.path.size(); index++) {
		if (auto &children = fragment.path[index].get().children; children.size() == 2) {
			auto joined = make_uniq<LogicalJoinedRows>();
			joined->query = query;
			joined->input_index = query->joined_inputs.size();
			query->joined_inputs.push_back({fragment.ListBounds(index), max_row_count, std::nullopt});
			InsertParent(children[1], std::move(joined));
		}
	}
}

// Makes the aggregate merge the rows of `partial`, and returns the groups and the payload of the first stage.
Expressions SplitAggregate(PartialFragment &fragment, LogicalPartialAggregate &partial) {
	auto &aggregate = fragment.aggregate;
	auto &query = *partial.query;
	Expressions inputs;
	for (auto &group : aggregate.groups) {
		auto slot = fragment.compressions[inputs.size()];
		auto compression = slot ? std::move(*slot) : nullptr;
		auto argument = slot ? &compression->Cast<BoundFunctionExpression>().GetChildrenMutable()[0] : nullptr;
		if (slot) {
			*slot = std::move(*argument);
			group->SetReturnType((*slot)->GetReturnType());
		}
		query.layout.group_types.push_back(group->GetReturnType());
		auto reference = CreateReference(group->GetReturnType(), partial.table_index, inputs.size());
		inputs.push_back(std::move(group));
		if (slot) {
			*argument = std::exchange(reference, std::move(compression));
		}
		group = std::move(reference);
	}
	auto move_to_payload = [&](unique_ptr<Expression> &expression) {
		auto index = inputs.size() - aggregate.groups.size();
		auto reference = make_uniq<BoundReferenceExpression>(expression->GetReturnType(), index);
		inputs.push_back(std::exchange(expression, std::move(reference)));
	};
	query.scan_calls = std::exchange(aggregate.expressions, {});
	for (auto &expression : query.scan_calls) {
		auto &call = expression->Cast<BoundAggregateExpression>();
		auto index = query.merge_calls.size();
		query.layout.state_sizes.push_back(call.Function().GetStateSize(call.BindInfoMutable().get()));
		query.merge_calls.push_back(
		    CreateMergeCall(call, make_uniq<BoundReferenceExpression>(LogicalType::BLOB, index)));
		auto state = CreateReference(LogicalType::BLOB, partial.table_index, aggregate.groups.size() + index);
		aggregate.expressions.push_back(CreateMergeCall(call, std::move(state)));
		std::for_each(call.GetChildrenMutable().begin(), call.GetChildrenMutable().end(), move_to_payload);
	}
	for (auto &expression : query.scan_calls) {
		if (auto &filter = expression->Cast<BoundAggregateExpression>().GetFilterMutable()) {
			move_to_payload(filter);
		}
	}
	return inputs;
}

void RewriteFragment(Binder &binder, PartialFragment &fragment, const shared_ptr<PartialQuery> &query) {
	RemoveOuterFilters(fragment);
	DigestJoinedRows(fragment, query);
	fragment.scan.function.function_info = query;
	auto partial = make_uniq<LogicalPartialAggregate>();
	partial->query = query;
	partial->table_index = binder.GenerateTableIndex();
	auto inputs = SplitAggregate(fragment, *partial);
	inputs.push_back(make_uniq<BoundColumnRefExpression>(LogicalType::ROW_TYPE, AddRowId(fragment, 0)));
	auto &child = fragment.aggregate.children[0];
	InsertParent(child, make_uniq<LogicalProjection>(binder.GenerateTableIndex(), std::move(inputs)));
	InsertParent(child, std::move(partial));
	child->SetEstimatedCardinality(fragment.aggregate.estimated_cardinality);
	fragment.aggregate.ResolveOperatorTypes();
}

// `is_below_selective_join` says whether the run-time filter of a join above it probably skips most rows.
bool TryRewriteAggregate(Optimizer &optimizer, LogicalAggregate &aggregate, bool is_below_selective_join) {
	auto &context = optimizer.GetContext();
	auto fragment = PartialFragment::FindFragment(context, aggregate);
	if (!fragment || !IsReuseEnabled(context, Lever::PARTIALS)) {
		return false;
	}
	auto has_outer_filter =
	    idx_t(fragment->scan.dynamic_filters.use_count()) > 1 + ListOwnJoinFilters(*fragment).size();
	auto query =
	    has_outer_filter && is_below_selective_join ? nullptr : AdmitQuery(context, *fragment, has_outer_filter);
	if (query) {
		RewriteFragment(optimizer.binder, *fragment, query);
	}
	return query != nullptr;
}

// Returns the inner join below `aggregate` if its probe side is a small scan. DuckDB chooses that for a selective
// filter on the large table.
optional_ptr<LogicalComparisonJoin> FindReversedJoin(LogicalAggregate &aggregate) {
	auto node = aggregate.children[0].get();
	while (node->type == LogicalOperatorType::LOGICAL_PROJECTION) {
		node = node->children[0].get();
	}
	if (node->type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
		return nullptr;
	}
	auto &join = node->Cast<LogicalComparisonJoin>();
	auto &probe = *join.children[0];
	auto is_reversed = join.join_type == JoinType::INNER && probe.type == LogicalOperatorType::LOGICAL_GET &&
	                   probe.estimated_cardinality <= MAX_SWAPPED_ROW_COUNT && !join.HasArbitraryConditions();
	return is_reversed ? &join : nullptr;
}

void SwapSides(LogicalComparisonJoin &join) {
	std::swap(join.children[0], join.children[1]);
	std::swap(join.left_projection_map, join.right_projection_map);
	for (auto &condition : join.conditions) {
		condition.Swap();
	}
}

void VisitAggregates(Optimizer &optimizer, LogicalOperator &plan, bool is_below_selective_join) {
	// DuckDB binds a prepared statement again for each execution. A recursive CTE runs its operators repeatedly.
	if (plan.type == LogicalOperatorType::LOGICAL_PREPARE || plan.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE) {
		return;
	}
	auto pushdown = FindPushdown(plan);
	for (auto &child : plan.children) {
		VisitAggregates(optimizer, *child, is_below_selective_join || (pushdown && pushdown->build_side_has_filter));
	}
	if (plan.type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
		return;
	}
	auto &aggregate = plan.Cast<LogicalAggregate>();
	if (TryRewriteAggregate(optimizer, aggregate, is_below_selective_join)) {
		return;
	}
	if (auto join = FindReversedJoin(aggregate)) {
		SwapSides(*join);
		auto own_pushdown = std::move(join->filter_pushdown);
		if (!TryRewriteAggregate(optimizer, aggregate, is_below_selective_join)) {
			SwapSides(*join);
			join->filter_pushdown = std::move(own_pushdown);
		}
	}
}

} // namespace

void RecordBindingStart(Binder &binder) {
	if (auto &statement = GetPlannedStatement(); statement.binder.expired()) {
		statement = {binder.shared_from_this(), GetSettingsVersion(binder.context)};
	}
}

void ReusePartialAggregates(Optimizer &optimizer, LogicalOperator &plan) {
	if (IsPlanOfActiveQuery(optimizer, plan)) {
		VisitAggregates(optimizer, plan, false);
		GetPlannedStatement().binder.reset();
	}
}

} // namespace pailfs
