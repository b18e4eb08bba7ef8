#include "reuse/extreme_bounds.hpp"

#include "common/stock_scan.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/filter/table_filter_functions.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {
namespace {

// A smaller table is scanned at about the cost of the search.
constexpr idx_t MIN_ROW_COUNT = 65536;

bool IsColumnReference(const unique_ptr<Expression> &expression) {
	return expression->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
}

// The statistics of these types order all values as `min` and `max` do.
bool HasOrderedStatistics(const LogicalType &type) {
	return type.IsIntegral() || type.id() == LogicalTypeId::DECIMAL || type.id() == LogicalTypeId::DATE ||
	       type.id() == LogicalTypeId::TIMESTAMP || type.id() == LogicalTypeId::TIMESTAMP_TZ ||
	       type.id() == LogicalTypeId::TIMESTAMP_SEC || type.id() == LogicalTypeId::TIMESTAMP_MS ||
	       type.id() == LogicalTypeId::TIMESTAMP_NS || type.id() == LogicalTypeId::UUID;
}

// Returns the scan whose unchanged rows `plan` returns, if it reads all of one stored column of a replica's table.
optional_ptr<LogicalGet> FindColumnScan(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_PROJECTION) {
		auto is_identity = std::all_of(plan.expressions.begin(), plan.expressions.end(), IsColumnReference);
		return is_identity ? FindColumnScan(*plan.children[0]) : nullptr;
	}
	if (plan.type != LogicalOperatorType::LOGICAL_GET) {
		return nullptr;
	}
	auto &scan = plan.Cast<LogicalGet>();
	auto &columns = scan.GetColumnIds();
	auto table = scan.GetTable();
	auto is_column_scan = table && IsReplica(table->ParentCatalog().GetAttached()) && columns.size() == 1 &&
	                      !columns[0].IsVirtualColumn() &&
	                      HasOrderedStatistics(scan.returned_types[columns[0].GetPrimaryIndex()]);
	auto has_all_rows = !scan.table_filters.HasFilters() && !scan.dynamic_filters && !scan.extra_info.sample_options;
	return is_column_scan && has_all_rows ? &scan : nullptr;
}

// Returns the comparison that the rows of each of the aggregates pass, or none unless all are a plain `min` or `max`.
set<ExpressionType> ListComparisons(ClientContext &context, LogicalAggregate &aggregate) {
	set<ExpressionType> comparisons;
	for (auto &expression : aggregate.expressions) {
		if (expression->GetExpressionClass() != ExpressionClass::BOUND_AGGREGATE) {
			return {};
		}
		auto &call = expression->Cast<BoundAggregateExpression>();
		auto &name = call.Function().GetName();
		if ((name != "min" && name != "max") || call.GetFilter() || call.GetChildren().size() != 1 ||
		    !IsColumnReference(call.GetChildren()[0]) || !IsDeterministicExpression(context, call)) {
			return {};
		}
		comparisons.insert(name == "min" ? ExpressionType::COMPARE_LESSTHANOREQUALTO
		                                 : ExpressionType::COMPARE_GREATERTHANOREQUALTO);
	}
	return comparisons;
}

// Returns the column's value in a visible row near one end of the table. NULL if it finds no such row.
Value FetchEndValue(ClientContext &context, LogicalGet &scan, bool is_last) {
	auto &table = *scan.GetTable();
	auto &storage = table.GetStorage();
	auto &transaction = DuckTransaction::Get(context, table.ParentCatalog());
	auto row_count = storage.GetNextRowId();
	auto get_row_id = [&](idx_t distance) { return NumericCast<row_t>(is_last ? row_count - 1 - distance : distance); };
	// Retention can have deleted any number of rows at that end, so this is an exponential search, and then a binary
	// one.
	idx_t low = 0;
	idx_t high = 0;
	while (!storage.CanFetch(transaction, get_row_id(high))) {
		if (high == row_count - 1) {
			return Value();
		}
		low = high + 1;
		high = MinValue(2 * low, row_count - 1);
	}
	while (high - low > STANDARD_VECTOR_SIZE) {
		auto middle = (low + high) / 2;
		(storage.CanFetch(transaction, get_row_id(middle)) ? high : low) = middle;
	}
	auto &column = scan.GetColumnIds()[0];
	DataChunk row;
	row.Initialize(context, {scan.returned_types[column.GetPrimaryIndex()]}, 1);
	Vector row_ids(Value::BIGINT(get_row_id(high)), count_t(1));
	row_ids.Flatten();
	ColumnFetchState state;
	storage.Fetch(transaction, row, {table.GetStorageIndex(column)}, row_ids, 1, state);
	return row.size() == 1 ? row.GetValue(0, 0) : Value();
}

void AddBounds(ClientContext &context, LogicalGet &scan, const set<ExpressionType> &comparisons) {
	auto &type = scan.returned_types[scan.GetColumnIds()[0].GetPrimaryIndex()];
	unique_ptr<Expression> filter;
	for (auto comparison : comparisons) {
		auto bound = FetchEndValue(context, scan, comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO);
		if (bound.IsNull()) {
			ReuseCache(*context.db, Lever::EXTREMES).RecordMisses();
			return;
		}
		auto condition = BoundComparisonExpression::Create(comparison, make_uniq<BoundReferenceExpression>(type, 0),
		                                                   make_uniq<BoundConstantExpression>(std::move(bound)));
		if (filter) {
			filter = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_OR, std::move(filter),
			                                               std::move(condition));
		} else {
			filter = std::move(condition);
		}
	}
	// An optional filter is checked only against statistics, and uses no index.
	scan.table_filters.PushFilter(ProjectionIndex(0),
	                              make_uniq<ExpressionFilter>(CreateOptionalFilterExpression(std::move(filter), type)));
	ReuseCache(*context.db, Lever::EXTREMES).RecordHits();
}

} // namespace

void BoundExtremes(ClientContext &context, LogicalOperator &plan) {
	for (auto &child : plan.children) {
		BoundExtremes(context, *child);
	}
	if (plan.type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY ||
	    !plan.Cast<LogicalAggregate>().groups.empty()) {
		return;
	}
	auto scan = FindColumnScan(*plan.children[0]);
	if (!scan || scan->GetTable()->GetStorage().GetNextRowId() < MIN_ROW_COUNT ||
	    !IsReuseEnabled(context, Lever::EXTREMES)) {
		return;
	}
	if (auto comparisons = ListComparisons(context, plan.Cast<LogicalAggregate>()); !comparisons.empty()) {
		AddBounds(context, *scan, comparisons);
	}
}

} // namespace pailfs
