#include "reuse/equality_filter.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/optimizer/expression_heuristics.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/table_filter_set.hpp"
#include "duckdb/storage/data_table.hpp"

namespace pailfs {
namespace {

constexpr idx_t MAX_KEY_COUNT = 1024;
// DuckDB turns an IN list of consecutive integers into a range.
constexpr int64_t MAX_RANGE_KEY_COUNT = 64;

// Whether two values of `type` are equal only if their bits are, unlike floats and intervals.
bool IsKeyType(const LogicalType &type) {
	switch (type.id()) {
	case LogicalTypeId::DECIMAL:
	case LogicalTypeId::DATE:
	case LogicalTypeId::TIMESTAMP:
	case LogicalTypeId::TIMESTAMP_TZ:
	case LogicalTypeId::ENUM:
	case LogicalTypeId::UUID:
	case LogicalTypeId::VARCHAR:
	case LogicalTypeId::BLOB:
		return true;
	default:
		return type.IsIntegral();
	}
}

// Derives the keys of a column from its filter. A collation or a cast wraps the column, and so gives no keys.
class KeyFinder {
public:
	KeyFinder(const LogicalType &type, bool uses_optional_filters)
	    : type(type), uses_optional_filters(uses_optional_filters) {
	}

	// Returns no keys if `filter` accepts others.
	vector<Value> FindKeys(const Expression &filter) {
		VisitTerm(filter);
		if (keys.empty() && minimum && maximum && *minimum <= *maximum &&
		    hugeint_t(*maximum) - hugeint_t(*minimum) < MAX_RANGE_KEY_COUNT) {
			for (int64_t offset = 0; offset <= *maximum - *minimum; offset++) {
				keys.push_back(Value::Numeric(type, *minimum + offset));
			}
		}
		return std::move(keys);
	}

private:
	bool IsKey(const Expression &expression) const {
		if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
			return false;
		}
		auto &value = expression.Cast<BoundConstantExpression>().GetValue();
		return !value.IsNull() && value.type() == type;
	}

	// `term` is true for every row that the query needs.
	void VisitTerm(const Expression &term) {
		if (auto child = ExpressionFilter::GetOptionalFilterChild(term)) {
			if (uses_optional_filters) {
				VisitTerm(*child);
			}
			return;
		}
		switch (term.GetExpressionType()) {
		case ExpressionType::CONJUNCTION_AND:
			for (auto &child : term.Cast<BoundConjunctionExpression>().GetChildren()) {
				VisitTerm(*child);
			}
			return;
		case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
		case ExpressionType::COMPARE_LESSTHANOREQUALTO:
			return VisitBound(term);
		default:
			if (vector<Value> values; ListAlternatives(term, values) && (keys.empty() || values.size() < keys.size())) {
				keys = std::move(values);
			}
		}
	}

	optional_ptr<const BoundConstantExpression> FindComparedKey(const Expression &term, ExpressionType &comparison) {
		if (term.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
			return nullptr;
		}
		auto key = ExpressionFilter::TryGetColumnConstantComparison(term.Cast<BoundFunctionExpression>(), comparison);
		return key && IsKey(*key) ? key : nullptr;
	}

	void VisitBound(const Expression &term) {
		ExpressionType comparison;
		auto is_int64 = type.IsIntegral() && type.id() != LogicalTypeId::UBIGINT && !HasDictionary(type);
		if (auto key = is_int64 ? FindComparedKey(term, comparison) : nullptr) {
			auto &bound = comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO ? minimum : maximum;
			bound = key->GetValue().GetValue<int64_t>();
		}
	}

	// Returns false unless `term` is true only for the `values` that it adds.
	bool ListAlternatives(const Expression &term, vector<Value> &values) {
		switch (term.GetExpressionType()) {
		case ExpressionType::COMPARE_EQUAL: {
			ExpressionType comparison;
			auto key = FindComparedKey(term, comparison);
			if (key) {
				values.push_back(key->GetValue());
			}
			return key && values.size() <= MAX_KEY_COUNT;
		}
		case ExpressionType::COMPARE_IN: {
			auto &children = term.Cast<BoundOperatorExpression>().GetChildren();
			if (!ExpressionFilter::IsSimpleFilterColumnRef(*children[0]) ||
			    values.size() + children.size() - 1 > MAX_KEY_COUNT) {
				return false;
			}
			for (idx_t index = 1; index < children.size(); index++) {
				if (!IsKey(*children[index])) {
					return false;
				}
				values.push_back(children[index]->Cast<BoundConstantExpression>().GetValue());
			}
			return true;
		}
		case ExpressionType::CONJUNCTION_OR: {
			auto &children = term.Cast<BoundConjunctionExpression>().GetChildren();
			return std::all_of(children.begin(), children.end(),
			                   [&](auto &child) { return ListAlternatives(*child, values); });
		}
		default:
			return false;
		}
	}

	const LogicalType &type;
	const bool uses_optional_filters;
	vector<Value> keys;
	std::optional<int64_t> minimum, maximum;
};

bool HasOnlyFlatColumns(const TableCatalogEntry &table, const vector<ColumnIndex> &columns) {
	return std::all_of(columns.begin(), columns.end(), [&](const ColumnIndex &column) {
		if (column.IsVirtualColumn()) {
			return column.IsRowIdColumn();
		}
		auto &type = table.GetColumn(column.ToLogical()).Type();
		return !type.IsNested() && type.id() != LogicalTypeId::GEOMETRY && !column.HasChildren() &&
		       !column.IsPushdownExtract() && (!column.HasType() || column.GetScanType() == type);
	});
}

const Expression &GetExpression(const TableFilter &filter) {
	return *ExpressionFilter::GetExpressionFilter(filter, "EqualityFilter").expr;
}

// Sets `position` to the column whose filter can throw, if there is one. Returns false unless DuckDB evaluates that
// filter last: only then does it get the same rows in both scans.
bool FindThrowingFilter(const TableFilterSet &filters, optional_idx &position) {
	idx_t filter_index = 0;
	for (auto &entry : filters) {
		if (GetExpression(entry.Filter()).CanThrow()) {
			if (ExpressionHeuristics::GetInitialOrder(filters).back() != filter_index) {
				return false;
			}
			position = entry.GetIndex().GetIndex();
		}
		filter_index++;
	}
	return true;
}

rust::Box<ColumnValues> EncodeKeys(const vector<Value> &keys) {
	Vector source(keys[0].type(), keys.size());
	for (auto &key : keys) {
		source.Append(key);
	}
	auto values = create_column_values(keys.size(), UINT32_MAX);
	if (!EncodeValues(source, keys.size(), 0, *values)) {
		throw OutOfRangeException("pailfs: the values of an IN list have more than 4 GiB");
	}
	return values;
}

} // namespace

std::optional<EqualityFilter> EqualityFilter::FindFilter(ClientContext &context, const TableFunctionInitInput &input) {
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	optional_idx throwing_position;
	if (!input.filters || input.sample_options || !HasOnlyFlatColumns(table, input.column_indexes) ||
	    !FindThrowingFilter(*input.filters, throwing_position)) {
		return std::nullopt;
	}
	auto &storage = table.GetStorage();
	auto best_selectivity = std::numeric_limits<double>::infinity();
	idx_t best_position = 0, best_distinct_count = 0;
	vector<Value> best_keys;
	for (auto &entry : *input.filters) {
		auto position = entry.GetIndex().GetIndex();
		auto &column = input.column_indexes[position];
		auto type = column.IsRowIdColumn() ? LogicalType::ROW_TYPE : table.GetColumn(column.ToLogical()).Type();
		if (!IsKeyType(type) || throwing_position == position) {
			continue;
		}
		// DuckDB does not apply an optional filter, so a throwing filter would get more rows there.
		auto keys = KeyFinder(type, !throwing_position.IsValid()).FindKeys(GetExpression(entry.Filter()));
		if (keys.empty()) {
			continue;
		}
		auto row_count = storage.GetTotalRows();
		auto statistics = storage.GetStatistics(context, table.GetStorageIndex(column));
		auto distinct_count = statistics ? statistics->GetDistinctCount() : row_count;
		if (auto selectivity = estimate_selectivity(row_count, distinct_count, keys.size());
		    selectivity < best_selectivity) {
			best_selectivity = selectivity;
			best_position = position;
			best_distinct_count = distinct_count;
			best_keys = std::move(keys);
		}
	}
	return best_keys.empty()
	           ? std::nullopt
			   : std::optional(EqualityFilter {best_position, EncodeKeys(best_keys), best_keys, best_distinct_count});
}

} // namespace pailfs
