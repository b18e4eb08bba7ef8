#include "reuse/slot_predicates.hpp"

#include "common/host_calls.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/optimizer/relation_statistics/relation_statistics_helper.hpp"
#include "duckdb/planner/expression/bound_between_expression.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/expression_filter.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "duckdb/storage/data_table.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/value_slots.hpp"

namespace pailfs {

struct SlotPredicates::Predicate {
	struct Operand {
		idx_t slot_index;
		// The casts of the value, in order.
		vector<LogicalType> types;
	};

	bool IsEquality() const {
		return comparison == ExpressionType::COMPARE_EQUAL || comparison == ExpressionType::COMPARE_IN;
	}

	// Has the column on its left. Only COMPARE_IN has several operands.
	ExpressionType comparison;
	vector<Operand> operands;
	bool was_evaluated = false;
};

namespace {

using Predicate = SlotPredicates::Predicate;

constexpr const char *ESTIMATE_SYMBOL =
    "_ZN6duckdb24RelationStatisticsHelper18InspectTableFilterEmRKNS_11TableFilterERNS_14BaseStatisticsE";
constexpr const char *DOMAIN_SYMBOL = "_ZN6duckdb24RelationStatisticsHelper26EstimateDirectFilterDomainERKNS_"
                                      "10ExpressionESt8optionalINS_13ColumnBindingEEm";
// A scan of a large table gets opaque filters only if one selects at most this part of its column's values. Others
// gain more from partial aggregates, which must know the values.
constexpr idx_t MIN_VALUES_PER_KEY = 256;

atomic<void *> stock_estimate, stock_domain;

struct OpaqueCall : FunctionData {
	explicit OpaqueCall(std::shared_ptr<Predicate> predicate) : predicate(std::move(predicate)) {
	}
	unique_ptr<FunctionData> Copy() const override {
		return make_uniq<OpaqueCall>(predicate);
	}
	bool Equals(const FunctionData &other) const override {
		return predicate == other.Cast<OpaqueCall>().predicate;
	}

	std::shared_ptr<Predicate> predicate;
};

optional_ptr<Predicate> FindPredicate(const Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return nullptr;
	}
	auto call = dynamic_cast<OpaqueCall *>(expression.Cast<BoundFunctionExpression>().BindInfo().get());
	return call ? call->predicate.get() : nullptr;
}

// The optimizer evaluates a filter whose column is constant. That plan is discarded, so the result does not matter.
void RecordEvaluation(DataChunk &input, ExpressionState &state, Vector &result) {
	FindPredicate(state.expr)->was_evaluated = true;
	result.Reference(Value::BOOLEAN(true), count_t(input.size()));
}

// The second argument distinguishes the calls where DuckDB compares serialized plans.
unique_ptr<Expression> CreateCall(const Expression &column, const std::shared_ptr<Predicate> &predicate, idx_t index) {
	ScalarFunction function(SLOT_FUNCTION, {column.GetReturnType(), LogicalType::UBIGINT}, LogicalType::BOOLEAN,
	                        RecordEvaluation);
	vector<unique_ptr<Expression>> arguments;
	arguments.push_back(column.Copy());
	arguments.push_back(make_uniq<BoundConstantExpression>(Value::UBIGINT(index)));
	return make_uniq<BoundFunctionExpression>(BoundScalarFunction(function), std::move(arguments),
	                                          make_uniq<OpaqueCall>(predicate));
}

void VisitTerms(const Expression &filter, const std::function<void(const Expression &)> &visit) {
	if (filter.GetExpressionType() != ExpressionType::CONJUNCTION_AND) {
		return visit(filter);
	}
	ExpressionIterator::EnumerateChildren(filter, [&](const Expression &child) { VisitTerms(child, visit); });
}

const Expression &GetExpression(const TableFilter &filter) {
	return *ExpressionFilter::GetExpressionFilter(filter, "SlotPredicates").expr;
}

// DuckDB estimates only an equality, and does not read its value.
idx_t EstimateFilter(idx_t row_count, const TableFilter &filter, BaseStatistics &statistics) {
	auto estimate = reinterpret_cast<decltype(&EstimateFilter)>(stock_estimate.load());
	auto predicate = FindPredicate(GetExpression(filter));
	if (!predicate || predicate->comparison != ExpressionType::COMPARE_EQUAL) {
		return estimate(row_count, filter, statistics);
	}
	auto equality = ExpressionFilter::CreateComparisonFilter(predicate->comparison, Value(statistics.GetType()));
	return estimate(row_count, *equality, statistics);
}

// Returns how many values of a column pass `filter`, which decides the estimate of a join on that column.
optional_idx EstimateDomain(const Expression &filter, std::optional<ColumnBinding> binding, idx_t max_value_count) {
	// Without a binding, `filter` is that of a scanned column.
	if (auto predicate = binding ? nullptr : FindPredicate(filter); predicate && predicate->IsEquality()) {
		return MinValue<idx_t>(max_value_count, predicate->operands.size());
	}
	return reinterpret_cast<decltype(&EstimateDomain)>(stock_domain.load())(filter, binding, max_value_count);
}

// The types whose comparisons DuckDB binds without looking at a value that fits, and evaluates without a collation.
bool IsComparedType(const LogicalType &type) {
	switch (type.id()) {
	case LogicalTypeId::VARCHAR:
		return !type.HasAlias() && StringType::GetCollation(type).empty();
	case LogicalTypeId::DATE:
	case LogicalTypeId::TIMESTAMP:
	case LogicalTypeId::TIMESTAMP_TZ:
	case LogicalTypeId::UUID:
		return true;
	default:
		return type.IsIntegral();
	}
}

bool IsColumn(const Expression &expression) {
	return expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
	       expression.Cast<BoundColumnRefExpression>().Depth() == 0 && IsComparedType(expression.GetReturnType());
}

ColumnBinding GetBinding(const Expression &column) {
	return column.Cast<BoundColumnRefExpression>().Binding();
}

std::optional<Predicate::Operand> ParseOperand(const Expression &expression) {
	if (auto slot_index = ValueSlots::FindSlotIndex(expression); slot_index.IsValid()) {
		return Predicate::Operand {slot_index.GetIndex(), {}};
	}
	auto cast = BoundCastExpression::IsCast(expression) ? &expression.Cast<BoundFunctionExpression>() : nullptr;
	auto is_plain = cast && !BoundCastExpression::IsTryCast(*cast) && IsComparedType(cast->GetReturnType());
	auto operand = is_plain ? ParseOperand(BoundCastExpression::Child(*cast)) : std::nullopt;
	if (operand) {
		operand->types.push_back(cast->GetReturnType());
	}
	return operand;
}

// A term of a filter, as the predicates on one column.
struct ParsedTerm {
	bool TryAdd(ExpressionType comparison, const Expression &value) {
		auto operand = value.GetReturnType() == column->GetReturnType() ? ParseOperand(value) : std::nullopt;
		if (operand && comparison == ExpressionType::COMPARE_IN && !predicates.empty()) {
			predicates[0].operands.push_back(*operand);
		} else if (operand) {
			predicates.push_back({comparison, {*operand}});
		}
		return operand.has_value();
	}

	bool TryParse(const Expression &term) {
		auto type = term.GetExpressionType();
		if (type == ExpressionType::COMPARE_IN) {
			auto &children = term.Cast<BoundOperatorExpression>().GetChildren();
			column = children[0].get();
			return IsColumn(*column) &&
			       std::all_of(children.begin() + 1, children.end(), [&](auto &child) { return TryAdd(type, *child); });
		}
		if (type == ExpressionType::COMPARE_BETWEEN) {
			auto &range = term.Cast<BoundFunctionExpression>();
			column = &BoundBetweenExpression::Input(range);
			return IsColumn(*column) &&
			       TryAdd(BoundBetweenExpression::LowerComparisonType(range),
			              BoundBetweenExpression::LowerBound(range)) &&
			       TryAdd(BoundBetweenExpression::UpperComparisonType(range),
			              BoundBetweenExpression::UpperBound(range));
		}
		// The optimizer assumes that a function of NULL is NULL.
		if (!BoundComparisonExpression::IsComparison(term) || type == ExpressionType::COMPARE_DISTINCT_FROM ||
		    type == ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
			return false;
		}
		auto &left = BoundComparisonExpression::Left(term.Cast<BoundFunctionExpression>());
		auto &right = BoundComparisonExpression::Right(term.Cast<BoundFunctionExpression>());
		column = IsColumn(left) ? &left : &right;
		return IsColumn(*column) &&
		       (column == &left ? TryAdd(type, right) : TryAdd(FlipComparisonExpression(type), left));
	}

	const Expression *column = nullptr;
	vector<Predicate> predicates;
};

using ColumnPair = std::pair<const Expression *, const Expression *>;

void AddEquality(const Expression &left, const Expression &right, vector<ColumnPair> &pairs) {
	if (IsColumn(left) && IsColumn(right) && left.GetReturnType() == right.GetReturnType()) {
		pairs.emplace_back(&left, &right);
		pairs.emplace_back(&right, &left);
	}
}

// Adds the columns that are equal in every row of `plan`.
void ListEqualities(LogicalOperator &plan, vector<ColumnPair> &pairs) {
	if (plan.type == LogicalOperatorType::LOGICAL_FILTER) {
		for (auto &term : plan.expressions) {
			if (term->GetExpressionType() == ExpressionType::COMPARE_EQUAL) {
				auto &comparison = term->Cast<BoundFunctionExpression>();
				AddEquality(BoundComparisonExpression::Left(comparison), BoundComparisonExpression::Right(comparison),
				            pairs);
			}
		}
	} else if (plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
	           plan.Cast<LogicalComparisonJoin>().join_type == JoinType::INNER) {
		for (auto &condition : plan.Cast<LogicalComparisonJoin>().conditions) {
			if (condition.IsComparison() && condition.GetComparisonType() == ExpressionType::COMPARE_EQUAL) {
				AddEquality(condition.GetLHS(), condition.GetRHS(), pairs);
			}
		}
	} else if (plan.type != LogicalOperatorType::LOGICAL_CROSS_PRODUCT) {
		return;
	}
	for (auto &child : plan.children) {
		ListEqualities(*child, pairs);
	}
}

// Returns `column`, and the columns of the input of `filter` that equal it. DuckDB derives their filters only from a
// comparison with a constant.
vector<const Expression *> ListEqualColumns(LogicalOperator &filter, const Expression &column) {
	vector<ColumnPair> pairs;
	ListEqualities(filter, pairs);
	vector<const Expression *> columns {&column};
	for (idx_t index = 0; index < columns.size(); index++) {
		for (auto &pair : pairs) {
			auto is_known = [&](const Expression *known) { return GetBinding(*known) == GetBinding(*pair.second); };
			if (GetBinding(*pair.first) == GetBinding(*columns[index]) &&
			    std::none_of(columns.begin(), columns.end(), is_known)) {
				columns.push_back(pair.second);
			}
		}
	}
	return columns;
}

// Returns null if a value cannot be cast. DuckDB then compares in a wider type, or reports an error.
unique_ptr<Expression> FillCall(ClientContext &context, const Expression &call, const vector<Value> &values) {
	auto &predicate = *FindPredicate(call);
	vector<Value> operands;
	for (auto &operand : predicate.operands) {
		auto value = values[operand.slot_index];
		for (auto &type : operand.types) {
			string error;
			auto cast_value = value.TryCastAs(context, type, &error);
			if (!cast_value || cast_value->IsNull()) {
				return nullptr;
			}
			value = std::move(*cast_value);
		}
		operands.push_back(std::move(value));
	}
	auto column = call.Cast<BoundFunctionExpression>().GetChildren()[0]->Copy();
	if (operands.size() > 1) {
		return ExpressionFilter::CreateInExpression(std::move(column), std::move(operands));
	}
	return BoundComparisonExpression::Create(predicate.IsEquality() ? ExpressionType::COMPARE_EQUAL
	                                                                : predicate.comparison,
	                                         std::move(column), make_uniq<BoundConstantExpression>(operands[0]));
}

} // namespace

class SlotPredicates::Rewriter {
public:
	Rewriter(ClientContext &context, SlotPredicates &output) : context(context), output(output) {
	}

	void RewritePlan(LogicalOperator &plan) {
		CollectOperators(plan);
		VisitTerms([&](LogicalOperator &filter, unique_ptr<Expression> &, ParsedTerm &term) {
			for (auto column : ListEqualColumns(filter, *term.column)) {
				MarkSelectiveScan(*column, term.predicates[0]);
			}
		});
		vector<std::pair<LogicalOperator *, unique_ptr<Expression>>> further_terms;
		VisitTerms([&](LogicalOperator &filter, unique_ptr<Expression> &expression, ParsedTerm &term) {
			if (!HasOpaqueFilters(*term.column)) {
				return;
			}
			auto columns = ListEqualColumns(filter, *term.column);
			for (auto &predicate : term.predicates) {
				output.predicates.push_back(std::make_shared<Predicate>(predicate));
				for (auto &operand : predicate.operands) {
					output.is_variable[operand.slot_index] = true;
				}
				for (auto column : columns) {
					if (HasOpaqueFilters(*column)) {
						further_terms.emplace_back(
						    &filter, CreateCall(*column, output.predicates.back(), output.predicates.size()));
					}
				}
			}
			expression = std::move(further_terms.back().second);
			further_terms.pop_back();
		});
		for (auto &[filter, term] : further_terms) {
			filter->expressions.push_back(std::move(term));
		}
		for (LogicalOperator &node : operators) {
			LogicalOperatorVisitor::EnumerateExpressions(
			    node, [&](unique_ptr<Expression> *expression) { MarkVisibleSlots(**expression); });
		}
	}

private:
	void CollectOperators(LogicalOperator &plan) {
		operators.push_back(plan);
		if (plan.type == LogicalOperatorType::LOGICAL_GET || plan.type == LogicalOperatorType::LOGICAL_PROJECTION) {
			sources[plan.GetTableIndex()[0]] = &plan;
		}
		for (auto &child : plan.children) {
			CollectOperators(*child);
		}
	}

	template <class FUNCTION>
	void VisitTerms(FUNCTION visit) {
		for (LogicalOperator &node : operators) {
			for (auto &expression : node.expressions) {
				if (ParsedTerm term; node.type == LogicalOperatorType::LOGICAL_FILTER && term.TryParse(*expression)) {
					visit(node, expression, term);
				}
			}
		}
	}

	// Returns the table scan that produces `column` unchanged, or null. Sets `binding` to the scan's column.
	optional_ptr<LogicalGet> FindScan(const Expression &column, ColumnBinding &binding) {
		binding = GetBinding(column);
		auto source = sources.find(binding.table_index);
		if (source == sources.end()) {
			return nullptr;
		}
		if (source->second->type == LogicalOperatorType::LOGICAL_PROJECTION) {
			auto &input = *source->second->expressions[binding.column_index.GetIndex()];
			return IsColumn(input) ? FindScan(input, binding) : nullptr;
		}
		auto &scan = source->second->Cast<LogicalGet>();
		return scan.GetTable() && !scan.GetColumnIndex(binding).IsVirtualColumn() ? &scan : nullptr;
	}

	void MarkSelectiveScan(const Expression &column, const Predicate &predicate) {
		ColumnBinding binding;
		if (auto scan = predicate.IsEquality() ? FindScan(column, binding) : nullptr) {
			TableFunctionGetStatisticsInput input(scan->bind_data.get(), scan->GetColumnIndex(binding));
			auto statistics = scan->function.statistics_extended(context, input);
			if (statistics && statistics->GetDistinctCount() >= MIN_VALUES_PER_KEY * predicate.operands.size()) {
				selective_scans.insert(scan.get());
			}
		}
	}

	bool HasOpaqueFilters(const Expression &column) {
		ColumnBinding binding;
		auto scan = FindScan(column, binding);
		return scan && (selective_scans.count(scan.get()) || !IsLargeTable(*scan->GetTable()));
	}

	void MarkVisibleSlots(const Expression &expression) {
		ExpressionIterator::VisitExpression<BoundConstantExpression>(expression, [&](auto &constant) {
			if (auto slot_index = ValueSlots::FindSlotIndex(constant); slot_index.IsValid()) {
				output.is_variable[slot_index.GetIndex()] = false;
			}
		});
	}

	ClientContext &context;
	SlotPredicates &output;
	vector<reference<LogicalOperator>> operators;
	unordered_map<TableIndex, LogicalOperator *> sources;
	unordered_set<const LogicalGet *> selective_scans;
};

bool IsLargeTable(TableCatalogEntry &table) {
	return table.GetStorage().GetTotalRows() > table.GetStorage().GetRowGroupSize();
}

SlotPredicates::SlotPredicates(ClientContext &context, LogicalOperator &plan, idx_t slot_count)
    : is_variable(slot_count, false) {
	Rewriter(context, *this).RewritePlan(plan);
}

bool SlotPredicates::RegisterEstimates(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{ESTIMATE_SYMBOL, reinterpret_cast<void *>(EstimateFilter), &stock_estimate},
	                             {DOMAIN_SYMBOL, reinterpret_cast<void *>(EstimateDomain), &stock_domain}});
	return stock_estimate == reinterpret_cast<void *>(RelationStatisticsHelper::InspectTableFilter);
}

bool SlotPredicates::AreOnlyIn(const vector<reference<const TableFilterSet>> &filter_sets) const {
	unordered_map<const Predicate *, long> call_counts;
	for (const TableFilterSet &filters : filter_sets) {
		for (auto &entry : filters) {
			VisitTerms(GetExpression(entry.Filter()), [&](const Expression &term) {
				auto predicate = FindPredicate(term);
				if (predicate &&
				    ExpressionFilter::IsSimpleFilterColumnRef(*term.Cast<BoundFunctionExpression>().GetChildren()[0])) {
					call_counts[predicate.get()]++;
				}
			});
		}
	}
	// The reference count also covers the calls in the bind data of other functions.
	return std::all_of(predicates.begin(), predicates.end(), [&](auto &predicate) {
		auto call_count = call_counts[predicate.get()];
		return !predicate->was_evaluated && call_count > 0 && predicate.use_count() == call_count + 1;
	});
}

hash_t SlotPredicates::HashKeys(const vector<Value> &values) const {
	hash_t hash = 0;
	for (auto &predicate : predicates) {
		for (auto &operand : predicate->operands) {
			hash = predicate->IsEquality() ? CombineHash(hash, values[operand.slot_index].Hash()) : hash;
		}
	}
	return hash;
}

unique_ptr<TableFilterSet> SlotPredicates::FillFilters(ClientContext &context, const TableFilterSet &filters,
                                                       const ScanStatistics &statistics, const vector<Value> &values) {
	auto filled = make_uniq<TableFilterSet>();
	auto is_filled = true;
	for (auto &entry : filters) {
		auto column_statistics = statistics.find(entry.GetIndex());
		VisitTerms(GetExpression(entry.Filter()), [&](const Expression &term) {
			auto is_opaque = FindPredicate(term) != nullptr;
			auto expression = is_opaque ? FillCall(context, term, values) : term.Copy();
			if (!expression) {
				is_filled = false;
				return;
			}
			auto filter = make_uniq<ExpressionFilter>(std::move(expression));
			auto outcome = is_opaque && column_statistics != statistics.end()
			                   ? filter->CheckStatistics(context, *column_statistics->second)
			                   : FilterPropagateResult::NO_PRUNING_POSSIBLE;
			is_filled &= outcome != FilterPropagateResult::FILTER_ALWAYS_FALSE &&
			             outcome != FilterPropagateResult::FILTER_FALSE_OR_NULL;
			if (outcome != FilterPropagateResult::FILTER_ALWAYS_TRUE) {
				filled->PushFilter(entry.GetIndex(), std::move(filter));
			}
		});
	}
	for (auto &filter : filters.GetMultiColumnFilters()) {
		filled->PushMultiColumnFilter(ExpressionFilter::GetExpressionFilter(*filter, "SlotPredicates").Copy());
	}
	return is_filled ? std::move(filled) : nullptr;
}

} // namespace pailfs
