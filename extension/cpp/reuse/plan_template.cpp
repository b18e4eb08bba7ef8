#include "reuse/plan_template.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/operator/order/physical_top_n.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/filter/table_filter_functions.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "reuse/value_slots.hpp"
#include "tuning/index_descent.hpp"

namespace pailfs {
namespace {

constexpr idx_t BYTES_PER_OPERATOR = 4 << 10, BYTES_PER_EXPRESSION = 1 << 10;

// Parts of the mangled names of the bind data that holds no connection, unlike that of `list_sort`, for example.
constexpr const char *DETACHED_DATA_NAMES[] = {"11ICUDateFunc",
                                               "11ICUDatePart15BindAdapterData",
                                               "11IcuBindData",
                                               "11LikeMatcher",
                                               "16QuantileBindData",
                                               "16StrfTimeBindData",
                                               "17StringAggBindData",
                                               "18ConcatFunctionData",
                                               "19BetweenFunctionData",
                                               "21ArgMinMaxFunctionData",
                                               "21RegexpMatchesBindData",
                                               "21StructExtractBindData",
                                               "22AverageDecimalBindData",
                                               "22ConstantOrNullBindData",
                                               "22VariableReturnBindData",
                                               "25DecimalArithmeticBindData",
                                               "25DynamicFilterFunctionData",
                                               "26RoundPrecisionFunctionData",
                                               "10OpaqueCall"};

template <class DATA>
bool IsDetachedData(const DATA *data) {
	return !data || std::any_of(std::begin(DETACHED_DATA_NAMES), std::end(DETACHED_DATA_NAMES),
	                            [&](const char *name) { return strstr(typeid(*data).name(), name); });
}

// Decides whether an optimized plan stays valid after its connection has closed.
struct ConnectionCheck {
	bool IsDetachedNode(const Expression &expression) {
		if (auto child = ExpressionFilter::GetOptionalFilterChild(expression)) {
			VisitExpression(*child);
			return true;
		}
		switch (expression.GetExpressionClass()) {
		case ExpressionClass::BOUND_FUNCTION: {
			auto &call = expression.Cast<BoundFunctionExpression>();
			return BoundCastExpression::IsCast(call)
			           ? IsDetachedData(BoundCastExpression::GetBoundCast(call).GetCastData().get())
					   : IsDetachedData(call.BindInfo().get());
		}
		case ExpressionClass::BOUND_AGGREGATE: {
			// The physical planner gives a sorted aggregate bind data with the connection.
			auto &call = expression.Cast<BoundAggregateExpression>();
			return !call.GetOrderBys() && IsDetachedData(call.BindInfo().get());
		}
		case ExpressionClass::BOUND_WINDOW: {
			// An execution rewrites an ordered aggregate of a whole partition into a sorted aggregate, inside the plan.
			auto &call = expression.Cast<BoundWindowExpression>();
			auto may_be_sorted = !call.ArgOrders().empty() ||
			                     (!call.OrderBy().empty() && call.WindowEnd() == WindowBoundary::UNBOUNDED_FOLLOWING);
			return !(call.AggregateFunction() && may_be_sorted) && IsDetachedData(call.BindInfo().get());
		}
		default:
			return true;
		}
	}

	void VisitExpression(const Expression &expression) {
		expression_count++;
		if (expression.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
			auto &value = expression.Cast<BoundConstantExpression>().GetValue();
			auto is_long = value.type().IsNested() || value.type().InternalType() == PhysicalType::VARCHAR;
			expression_count += is_long ? value.ToString().size() / 16 : 0;
		}
		is_detached &= IsDetachedNode(expression);
		ExpressionIterator::EnumerateChildren(expression, [&](const Expression &child) { VisitExpression(child); });
	}

	void VisitPlan(LogicalOperator &plan) {
		// DISTINCT ON with an order becomes sorted aggregates.
		is_detached &= plan.type != LogicalOperatorType::LOGICAL_DISTINCT || !plan.Cast<LogicalDistinct>().order_by;
		LogicalOperatorVisitor::EnumerateExpressions(
		    plan, [&](unique_ptr<Expression> *expression) { VisitExpression(**expression); });
		if (plan.type == LogicalOperatorType::LOGICAL_GET) {
			auto &scan = plan.Cast<LogicalGet>();
			is_detached &= scan.GetTable() != nullptr;
			expression_count += scan.names.size() / 4;
			for (auto &entry : scan.table_filters) {
				VisitExpression(*ExpressionFilter::GetExpressionFilter(entry.Filter(), "PlanTemplate").expr);
			}
			for (auto &filter : scan.table_filters.GetMultiColumnFilters()) {
				VisitExpression(*ExpressionFilter::GetExpressionFilter(*filter, "PlanTemplate").expr);
			}
		}
		for (auto &child : plan.children) {
			VisitPlan(*child);
		}
	}

	bool is_detached = true;
	idx_t expression_count = 0;
};

// These keep an execution's state only where ClearExecution removes it. A recursive CTE, for example, does not.
bool IsReusableOperator(const PhysicalOperator &plan) {
	switch (plan.type) {
	case PhysicalOperatorType::CTE:
		return plan.Cast<PhysicalCTE>().exchange && !plan.Cast<PhysicalCTE>().cte_body_has_side_effects;
	case PhysicalOperatorType::CROSS_PRODUCT:
	case PhysicalOperatorType::CTE_SCAN:
	case PhysicalOperatorType::DUMMY_SCAN:
	case PhysicalOperatorType::EMPTY_RESULT:
	case PhysicalOperatorType::EXPRESSION_SCAN:
	case PhysicalOperatorType::FILTER:
	case PhysicalOperatorType::HASH_GROUP_BY:
	case PhysicalOperatorType::HASH_JOIN:
	case PhysicalOperatorType::LIMIT:
	case PhysicalOperatorType::NESTED_LOOP_JOIN:
	case PhysicalOperatorType::ORDER_BY:
	case PhysicalOperatorType::PERFECT_HASH_GROUP_BY:
	case PhysicalOperatorType::PIECEWISE_MERGE_JOIN:
	case PhysicalOperatorType::PROJECTION:
	case PhysicalOperatorType::STREAMING_LIMIT:
	case PhysicalOperatorType::STREAMING_WINDOW:
	case PhysicalOperatorType::TABLE_SCAN:
	case PhysicalOperatorType::TOP_N:
	case PhysicalOperatorType::UNGROUPED_AGGREGATE:
	case PhysicalOperatorType::UNION:
	case PhysicalOperatorType::WINDOW:
		return true;
	default:
		return false;
	}
}

void ListOperators(PhysicalOperator &plan, vector<reference<PhysicalOperator>> &operators) {
	operators.push_back(plan);
	for (auto &child : plan.children) {
		ListOperators(child, operators);
	}
}

// RemoveJoinFiltersOfLookups must see the comparisons.
void RestoreLookups(ClientContext &context, LogicalOperator &plan, const vector<Value> &values) {
	if (auto scan = plan.type == LogicalOperatorType::LOGICAL_GET ? &plan.Cast<LogicalGet>() : nullptr;
	    scan && scan->dynamic_filters) {
		if (auto filters = SlotPredicates::FillFilters(context, scan->table_filters, {}, values)) {
			std::swap(scan->table_filters, *filters);
			RemoveJoinFiltersOfLookups(plan);
			std::swap(scan->table_filters, *filters);
		}
	}
	for (auto &child : plan.children) {
		RestoreLookups(context, *child, values);
	}
}

TableCatalogEntry &GetTable(const PhysicalTableScan &scan) {
	return scan.bind_data->Cast<TableScanBindData>().table;
}

std::set<idx_t> ListFilteredColumns(const PhysicalTableScan &scan) {
	std::set<idx_t> columns;
	if (scan.table_filters) {
		for (auto &entry : *scan.table_filters) {
			columns.insert(scan.column_ids[entry.GetIndex().GetIndex()].GetPrimaryIndex());
		}
	}
	return columns;
}

} // namespace

void CreatePhysicalPlan(Planner &planner, PreparedStatementData &data) {
	data.properties = planner.properties;
	data.names = planner.names;
	data.types = planner.types;
	data.value_map = std::move(planner.value_map);
	data.physical_plan = PhysicalPlanGenerator(planner.context).Plan(std::move(planner.plan));
}

PlanTemplate::PlanTemplate(Planner &planner, const vector<Value> &values)
    : predicates(planner.context, *planner.plan, values.size()) {
	ValueSlots::RemoveSlotNames(*planner.plan);
	planner.Optimize();
	RestoreLookups(planner.context, *planner.plan, values);
	ConnectionCheck check;
	check.VisitPlan(*planner.plan);
	expression_count = check.expression_count;
	CreatePhysicalPlan(planner, data);
	ListOperators(data.physical_plan->Root(), operators);
	if (!check.is_detached || !std::all_of(operators.begin(), operators.end(), IsReusableOperator)) {
		return;
	}
	vector<reference<const TableFilterSet>> filter_sets;
	for (PhysicalOperator &node : operators) {
		if (node.type == PhysicalOperatorType::CTE) {
			ctes.emplace_back(node.Cast<PhysicalCTE>());
		}
		if (node.type != PhysicalOperatorType::TABLE_SCAN) {
			continue;
		}
		auto &scan = node.Cast<PhysicalTableScan>();
		scans.push_back({scan, IsStockPlan() ? nullptr : std::move(scan.table_filters), {}});
		if (auto &filters = scans.back().filters) {
			filter_sets.push_back(*filters);
			for (auto &entry : *filters) {
				TableFunctionGetStatisticsInput input(scan.bind_data.get(),
				                                      scan.column_ids[entry.GetIndex().GetIndex()]);
				if (auto statistics = scan.function.statistics_extended(planner.context, input)) {
					scans.back().statistics[entry.GetIndex()] = std::move(statistics);
				}
			}
		}
	}
	is_reusable = predicates.AreOnlyIn(filter_sets);
}

bool PlanTemplate::HasScansOf(PhysicalPlan &stock_plan) const {
	vector<reference<PhysicalOperator>> stock_operators;
	ListOperators(stock_plan.Root(), stock_operators);
	auto own = scans.begin();
	for (PhysicalOperator &node : stock_operators) {
		if (node.type != PhysicalOperatorType::TABLE_SCAN) {
			continue;
		}
		auto &stock = node.Cast<PhysicalTableScan>();
		if (own == scans.end() || &GetTable(stock) != &GetTable(own->scan)) {
			return false;
		}
		auto stock_columns = ListFilteredColumns(stock), own_columns = ListFilteredColumns(own->scan);
		if (IsLargeTable(GetTable(stock)) &&
		    (!std::includes(own_columns.begin(), own_columns.end(), stock_columns.begin(), stock_columns.end()) ||
		     !stock.dynamic_filters != !own->scan.dynamic_filters)) {
			return false;
		}
		own++;
	}
	return own == scans.end();
}

hash_t PlanTemplate::HashScans() const {
	string description;
	for (auto &entry : scans) {
		description += GetTable(entry.scan).name.GetIdentifierName() + (entry.scan.dynamic_filters ? "*" : "-");
		for (auto column : ListFilteredColumns(entry.scan)) {
			description += to_string(column) + ",";
		}
	}
	return Hash(description.data(), description.size());
}

bool PlanTemplate::FillValues(ClientContext &context, const vector<Value> &values) {
	for (auto &[scan, filters, statistics] : scans) {
		if (!filters) {
			continue;
		}
		scan.table_filters = SlotPredicates::FillFilters(context, *filters, statistics, values);
		if (!scan.table_filters) {
			return false;
		}
		if (!scan.table_filters->HasFilters() && !scan.table_filters->HasMultiColumnFilters()) {
			scan.table_filters.reset();
		}
	}
	for (auto &cte : ctes) {
		cte.CreateBuffers(context);
	}
	return true;
}

void PlanTemplate::ClearExecution() {
	for (auto &entry : scans) {
		entry.scan.bind_data->Cast<TableScanBindData>().is_index_scan = false;
		if (entry.filters) {
			entry.scan.table_filters.reset();
		}
		// A join's filter can refer to its sink state.
		if (auto &dynamic_filters = entry.scan.dynamic_filters) {
			auto filter_sets = dynamic_filters->GetDisjunctionFilters();
			filter_sets.push_back(*dynamic_filters);
			for (DynamicTableFilterSet &filters : filter_sets) {
				for (auto &node : operators) {
					filters.ClearFilters(node);
				}
			}
		}
	}
	// In the order in which DuckDB destroys a plan.
	for (auto node = operators.rbegin(); node != operators.rend(); node++) {
		node->get().op_state.reset();
		node->get().sink_state.reset();
		if (node->get().type == PhysicalOperatorType::TOP_N && node->get().Cast<PhysicalTopN>().dynamic_filter) {
			node->get().Cast<PhysicalTopN>().dynamic_filter->Reset();
		}
	}
	for (auto &cte : ctes) {
		cte.DestroyBuffers();
	}
}

idx_t PlanTemplate::EstimateBytes() const {
	return operators.size() * BYTES_PER_OPERATOR + expression_count * BYTES_PER_EXPRESSION;
}

} // namespace pailfs
