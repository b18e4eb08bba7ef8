#include "reuse/allowlist.hpp"

#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/function/window_function.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_subquery_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

// An identity function, which a patch adds around times with a time zone.
constexpr auto WIDEN_BOUNDS = "__internal_pailfs_widen_bounds";
const identifier_set_t BUILT_IN_EXTENSIONS {"", "core_functions", "icu", "json"};

// DuckDB declares these consistent, although they read statistics, a catalog, a random number or run-time state.
const identifier_set_t EXCLUDED_FUNCTIONS {"bitstring_agg",
                                           "reservoir_quantile",
                                           "index_key",
                                           "json_serialize_plan",
                                           "json_serialize_sql",
                                           "json_deserialize_sql",
                                           "st_setcrs",
                                           "getenv",
                                           SLOT_FUNCTION,
                                           "__internal_tablefilter_bloom_filter",
                                           "__internal_tablefilter_dynamic",
                                           "__internal_tablefilter_optional",
                                           "__internal_tablefilter_prefix_range",
                                           "__internal_tablefilter_selectivity_optional"};

// DuckDB does not declare every overload of these consistent. `error` always throws, and the others read the settings
// TimeZone and Calendar.
const identifier_set_t INCLUDED_FUNCTIONS {"error",
                                           "__cast",
                                           "+",
                                           "-",
                                           "century",
                                           "date_diff",
                                           "date_part",
                                           "date_sub",
                                           "date_trunc",
                                           "datediff",
                                           "datepart",
                                           "datesub",
                                           "datetrunc",
                                           "day",
                                           "dayname",
                                           "dayofmonth",
                                           "dayofweek",
                                           "dayofyear",
                                           "decade",
                                           "era",
                                           "generate_series",
                                           "hour",
                                           "isodow",
                                           "isoyear",
                                           "julian",
                                           "last_day",
                                           "make_timestamptz",
                                           "microsecond",
                                           "millennium",
                                           "millisecond",
                                           "minute",
                                           "month",
                                           "monthname",
                                           "quarter",
                                           "range",
                                           "second",
                                           "strftime",
                                           "time_bucket",
                                           "timezone",
                                           "timezone_hour",
                                           "timezone_minute",
                                           "week",
                                           "weekday",
                                           "weekofyear",
                                           "year",
                                           "yearweek"};

const identifier_set_t TABLE_FUNCTIONS {"range", "generate_series", "unnest", "json_each", "json_tree"};

template <class FUNCTION>
bool IsDeterministicCall(ClientContext &context, CatalogType type, const FUNCTION &function) {
	auto &definition = *function.GetDefinition();
	auto &name = definition.GetName();
	if (EXCLUDED_FUNCTIONS.count(name) ||
	    (function.GetStability() != FunctionStability::CONSISTENT && !INCLUDED_FUNCTIONS.count(name))) {
		return false;
	}
	// The binder, an optimizer or a patch has created the function.
	if (definition.GetCatalogName().empty()) {
		return true;
	}
	if (definition.GetCatalogName() != SYSTEM_CATALOG || definition.GetSchemaName() != DEFAULT_SCHEMA) {
		return false;
	}
	auto entry = FindSystemEntry(context, type, name);
	return entry && IsBuiltInEntry(*entry);
}

bool IsDeterministicNode(ClientContext &context, const Expression &expression) {
	switch (expression.GetExpressionClass()) {
	case ExpressionClass::BOUND_FUNCTION: {
		auto &call = expression.Cast<BoundFunctionExpression>();
		auto body = call.Function().HasBindLambdaCallback()
		                ? call.BindInfo()->Cast<LambdaFunctionData>().GetLambdaExpression()
		                : nullptr;
		return IsDeterministicCall(context, CatalogType::SCALAR_FUNCTION_ENTRY, call.Function()) &&
		       (!body || IsDeterministicExpression(context, *body));
	}
	case ExpressionClass::BOUND_AGGREGATE:
		return IsDeterministicCall(context, CatalogType::AGGREGATE_FUNCTION_ENTRY,
		                           expression.Cast<BoundAggregateExpression>().Function());
	case ExpressionClass::BOUND_WINDOW: {
		auto &window = expression.Cast<BoundWindowExpression>();
		return window.AggregateFunction()
		           ? IsDeterministicCall(context, CatalogType::AGGREGATE_FUNCTION_ENTRY, *window.AggregateFunction())
				   : IsDeterministicCall(context, CatalogType::WINDOW_FUNCTION_ENTRY, *window.WindowFunction());
	}
	case ExpressionClass::BOUND_SUBQUERY:
		return IsDeterministicPlan(context, *expression.Cast<BoundSubqueryExpression>().Subquery().plan);
	case ExpressionClass::BOUND_CASE:
	case ExpressionClass::BOUND_COLUMN_REF:
	case ExpressionClass::BOUND_CONJUNCTION:
	case ExpressionClass::BOUND_CONSTANT:
	case ExpressionClass::BOUND_LAMBDA:
	case ExpressionClass::BOUND_LAMBDA_REF:
	case ExpressionClass::BOUND_OPERATOR:
	case ExpressionClass::BOUND_REF:
	case ExpressionClass::BOUND_UNNEST:
		return true;
	default:
		return false;
	}
}

bool IsDeterministicFilter(ClientContext &context, const Expression &filter) {
	if (filter.GetExpressionType() != ExpressionType::CONJUNCTION_AND) {
		return ExpressionFilter::IsRootOptionalExpression(filter) || IsDeterministicExpression(context, filter);
	}
	auto is_deterministic = true;
	ExpressionIterator::EnumerateChildren(
	    filter, [&](const Expression &child) { is_deterministic &= IsDeterministicFilter(context, child); });
	return is_deterministic;
}

bool IsDeterministicScan(ClientContext &context, LogicalGet &scan) {
	auto is_deterministic = !scan.extra_info.sample_options;
	auto inspect_filter = [&](const TableFilter &filter) {
		is_deterministic &= filter.filter_type == TableFilterType::EXPRESSION_FILTER &&
		                    IsDeterministicFilter(context, *filter.Cast<ExpressionFilter>().expr);
	};
	for (auto &entry : scan.table_filters) {
		inspect_filter(entry.Filter());
	}
	for (auto &filter : scan.table_filters.GetMultiColumnFilters()) {
		inspect_filter(*filter);
	}
	if (auto table = scan.GetTable()) {
		return is_deterministic && IsReplica(table->ParentCatalog().GetAttached());
	}
	auto entry = FindSystemEntry(context, CatalogType::TABLE_FUNCTION_ENTRY, scan.function.GetName());
	return is_deterministic && entry && IsDeterministicFunction(*entry);
}

bool IsDeterministicOperator(ClientContext &context, LogicalOperator &plan) {
	switch (plan.type) {
	case LogicalOperatorType::LOGICAL_GET:
		return IsDeterministicScan(context, plan.Cast<LogicalGet>());
	case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
	case LogicalOperatorType::LOGICAL_ANY_JOIN:
	case LogicalOperatorType::LOGICAL_ASOF_JOIN:
	case LogicalOperatorType::LOGICAL_COMPARISON_JOIN:
	case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
	case LogicalOperatorType::LOGICAL_CTE_REF:
	case LogicalOperatorType::LOGICAL_DELIM_GET:
	case LogicalOperatorType::LOGICAL_DELIM_JOIN:
	case LogicalOperatorType::LOGICAL_DEPENDENT_JOIN:
	case LogicalOperatorType::LOGICAL_DISTINCT:
	case LogicalOperatorType::LOGICAL_DUMMY_SCAN:
	case LogicalOperatorType::LOGICAL_EMPTY_RESULT:
	case LogicalOperatorType::LOGICAL_EXCEPT:
	case LogicalOperatorType::LOGICAL_EXPRESSION_GET:
	case LogicalOperatorType::LOGICAL_FILTER:
	case LogicalOperatorType::LOGICAL_INTERSECT:
	case LogicalOperatorType::LOGICAL_LIMIT:
	case LogicalOperatorType::LOGICAL_MATERIALIZED_CTE:
	case LogicalOperatorType::LOGICAL_ORDER_BY:
	case LogicalOperatorType::LOGICAL_PIVOT:
	case LogicalOperatorType::LOGICAL_POSITIONAL_JOIN:
	case LogicalOperatorType::LOGICAL_PROJECTION:
	case LogicalOperatorType::LOGICAL_RECURSIVE_CTE:
	case LogicalOperatorType::LOGICAL_TOP_N:
	case LogicalOperatorType::LOGICAL_UNION:
	case LogicalOperatorType::LOGICAL_UNNEST:
	case LogicalOperatorType::LOGICAL_WINDOW:
		return true;
	default:
		return false;
	}
}

} // namespace

optional_ptr<CatalogEntry> FindSystemEntry(ClientContext &context, CatalogType type, const Identifier &name) {
	auto &catalog = Catalog::GetSystemCatalog(context);
	auto transaction = catalog.GetCatalogTransaction(context);
	return catalog.GetSchema(transaction, Identifier(DEFAULT_SCHEMA)).GetEntry(transaction, type, name);
}

bool IsBuiltInEntry(CatalogEntry &entry) {
	// A client registers a function in a transaction of its own.
	return entry.internal && entry.timestamp <= SYSTEM_TRANSACTION_TIMESTAMP &&
	       (BUILT_IN_EXTENSIONS.count(entry.extension_name) || entry.name == WIDEN_BOUNDS);
}

bool IsDeterministicFunction(CatalogEntry &entry) {
	if (!IsBuiltInEntry(entry) || EXCLUDED_FUNCTIONS.count(entry.name)) {
		return false;
	}
	switch (entry.type) {
	case CatalogType::SCALAR_FUNCTION_ENTRY: {
		auto &overloads = entry.Cast<ScalarFunctionCatalogEntry>().functions.functions;
		return INCLUDED_FUNCTIONS.count(entry.name) || std::all_of(overloads.begin(), overloads.end(), [](auto &call) {
			       return call->GetStability() == FunctionStability::CONSISTENT;
		       });
	}
	case CatalogType::TABLE_FUNCTION_ENTRY:
		return TABLE_FUNCTIONS.count(entry.name);
	default:
		return entry.type == CatalogType::AGGREGATE_FUNCTION_ENTRY || entry.type == CatalogType::WINDOW_FUNCTION_ENTRY;
	}
}

bool IsDeterministicExpression(ClientContext &context, const Expression &expression) {
	// A cast to TIMETZ, and `timezone` of one, use the UTC offset of the current date.
	auto is_deterministic = !TypeVisitor::Contains(expression.GetReturnType(), LogicalTypeId::TIME_TZ) &&
	                        IsDeterministicNode(context, expression);
	ExpressionIterator::EnumerateChildren(expression, [&](const Expression &child) {
		is_deterministic = is_deterministic && IsDeterministicExpression(context, child);
	});
	return is_deterministic;
}

bool IsDeterministicPlan(ClientContext &context, LogicalOperator &plan) {
	auto is_deterministic = IsDeterministicOperator(context, plan);
	LogicalOperatorVisitor::EnumerateExpressions(plan, [&](unique_ptr<Expression> *expression) {
		is_deterministic = is_deterministic && IsDeterministicExpression(context, **expression);
	});
	return is_deterministic && std::all_of(plan.children.begin(), plan.children.end(),
	                                       [&](auto &child) { return IsDeterministicPlan(context, *child); });
}

bool IsReplica(AttachedDatabase &database) {
	return TunedCatalog::FindCatalog(database) && database.IsReadOnly();
}

} // namespace pailfs
