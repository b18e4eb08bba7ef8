#include "reuse/partial_fragment.hpp"

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"
#include "duckdb/storage/data_table.hpp"
#include "reuse/allowlist.hpp"
#include "tuning/table_names.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

// Each execution hashes the joined rows. So there may be this many, or this part of the table's rows.
constexpr idx_t SMALL_JOIN_ROW_COUNT = 50000;
constexpr idx_t JOIN_ROW_DIVISOR = 256;

// Whether the output for a row of the first child is independent of that child's other rows.
bool IsRowwise(LogicalOperator &node) {
	if (node.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
		auto type = node.Cast<LogicalComparisonJoin>().join_type;
		return type == JoinType::INNER || type == JoinType::LEFT || type == JoinType::SEMI || type == JoinType::ANTI ||
		       type == JoinType::MARK;
	}
	return node.type == LogicalOperatorType::LOGICAL_PROJECTION || node.type == LogicalOperatorType::LOGICAL_FILTER ||
	       node.type == LogicalOperatorType::LOGICAL_CROSS_PRODUCT;
}

bool HasSplittableCalls(LogicalAggregate &aggregate) {
	auto &groups = aggregate.groups;
	auto &calls = aggregate.expressions;
	auto &sets = aggregate.grouping_sets;
	return aggregate.grouping_functions.empty() && groups.size() + calls.size() > 0 &&
	       (sets.empty() || (sets.size() == 1 && sets[0].size() == groups.size())) &&
	       std::all_of(groups.begin(), groups.end(), [](auto &group) { return IsFlatType(group->GetReturnType()); }) &&
	       std::all_of(calls.begin(), calls.end(), [](const unique_ptr<Expression> &call) {
		       return IsSplittable(call->Cast<BoundAggregateExpression>());
	       });
}

bool IsPlainScan(LogicalGet &scan) {
	auto table = scan.GetTable();
	if (!table || !IsReplica(table->ParentCatalog().GetAttached()) || scan.extra_info.sample_options ||
	    scan.has_pushed_projection || scan.function.function_info || scan.GetColumnIds().empty() ||
	    !scan.virtual_columns.count(COLUMN_IDENTIFIER_ROW_ID) ||
	    scan.bind_data->Cast<TableScanBindData>().partitions_to_scan) {
		return false;
	}
	// No key covers the row ids, or the content of a nested column.
	return std::none_of(scan.GetColumnIds().begin(), scan.GetColumnIds().end(), [&](const ColumnIndex &id) {
		return id.IsVirtualColumn() || id.HasChildren() || id.HasType() || !IsFlatType(scan.GetColumnType(id));
	});
}

bool IsIntegralCompression(const Expression &expression) {
	return expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION &&
	       StringUtil::StartsWith(expression.Cast<BoundFunctionExpression>().Function().GetName().GetIdentifierName(),
	                              "__internal_compress_integral");
}

// Whether DuckDB's compressed materialization has added `call`, which then accepts every value of its column.
bool IsAddedConversion(const BoundFunctionExpression &call) {
	auto &name = call.Function().GetName().GetIdentifierName();
	if (StringUtil::StartsWith(name, "__internal_compress") || StringUtil::StartsWith(name, "__internal_decompress")) {
		return true;
	}
	return BoundCastExpression::IsCast(call) && !call.GetQueryLocation().IsValid() &&
	       call.GetReturnType().IsIntegral() && BoundCastExpression::Child(call).GetReturnType().IsIntegral();
}

bool CanFailOnRow(const Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION ||
	    !IsAddedConversion(expression.Cast<BoundFunctionExpression>())) {
		return expression.CanThrow();
	}
	auto can_fail = false;
	ExpressionIterator::EnumerateChildren(expression,
	                                      [&](const Expression &child) { can_fail |= CanFailOnRow(child); });
	return can_fail;
}

optional_ptr<const ColumnBinding> FindBinding(const Expression &expression) {
	auto is_reference = expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
	return is_reference ? &expression.Cast<BoundColumnRefExpression>().Binding() : nullptr;
}

// Returns the expression of `node` that has `binding`, if `node` is a projection.
optional_ptr<unique_ptr<Expression>> FindProjected(LogicalOperator &node, optional_ptr<const ColumnBinding> binding) {
	auto has_binding = binding && node.type == LogicalOperatorType::LOGICAL_PROJECTION &&
	                   node.Cast<LogicalProjection>().table_index == binding->table_index;
	return has_binding ? &node.expressions[binding->column_index.GetIndex()] : nullptr;
}

} // namespace

vector<const_reference<Expression>> ListConjuncts(const Expression &filter) {
	if (filter.GetExpressionType() != ExpressionType::CONJUNCTION_AND) {
		return {filter};
	}
	vector<const_reference<Expression>> conjuncts;
	for (auto &operand : filter.Cast<BoundConjunctionExpression>().GetChildren()) {
		auto nested = ListConjuncts(*operand);
		conjuncts.insert(conjuncts.end(), nested.begin(), nested.end());
	}
	return conjuncts;
}

bool IsDynamicFilter(const Expression &conjunct) {
	return ExpressionFilter::IsRootOptionalExpression(conjunct) &&
	       ExpressionFilter::ContainsInternalFunction(conjunct, "__internal_tablefilter_dynamic");
}

idx_t GetJoinedRowLimit(TableCatalogEntry &table) {
	return MaxValue(SMALL_JOIN_ROW_COUNT, table.GetStorage().GetTotalRows() / JOIN_ROW_DIVISOR);
}

std::optional<PartialFragment> PartialFragment::FindFragment(ClientContext &context, LogicalAggregate &aggregate) {
	vector<reference<LogicalOperator>> path;
	auto node = aggregate.children[0].get();
	for (; IsRowwise(*node); node = node->children[0].get()) {
		path.push_back(*node);
	}
	if (node->type != LogicalOperatorType::LOGICAL_GET || !IsPlainScan(node->Cast<LogicalGet>())) {
		return std::nullopt;
	}
	auto &table = *node->Cast<LogicalGet>().GetTable();
	auto zones = ReplicaZones::FindZones(table);
	if (!zones || !HasSplittableCalls(aggregate)) {
		return std::nullopt;
	}
	auto max_row_count = GetJoinedRowLimit(table);
	for (LogicalOperator &join : path) {
		if (join.children.size() == 2) {
			auto &joined = *join.children[1];
			joined.ResolveOperatorTypes();
			if (joined.EstimateCardinality(context) > max_row_count || joined.types.empty() ||
			    !std::all_of(joined.types.begin(), joined.types.end(), IsFlatType)) {
				return std::nullopt;
			}
		}
	}
	return PartialFragment(aggregate, std::move(path), node->Cast<LogicalGet>(), *zones);
}

PartialFragment::PartialFragment(LogicalAggregate &aggregate, vector<reference<LogicalOperator>> path_p,
                                 LogicalGet &scan, const TableZones &zones)
    : aggregate(aggregate), path(std::move(path_p)), scan(scan), zones(zones) {
	for (auto &group : aggregate.groups) {
		auto binding = FindBinding(*group);
		auto slot = FindProjected(*aggregate.children[0], binding);
		compressions.push_back(slot && IsIntegralCompression(**slot) && CountUses(*binding) == 1 ? slot : nullptr);
	}
}

idx_t PartialFragment::CountUses(ColumnBinding binding, optional_ptr<LogicalOperator> excluded) const {
	idx_t count = 0;
	auto visit_operator = [&](LogicalOperator &node) {
		LogicalOperatorVisitor::EnumerateExpressions(node, [&](unique_ptr<Expression> *expression) {
			auto copied = node.type == LogicalOperatorType::LOGICAL_PROJECTION ? FindBinding(**expression) : nullptr;
			if (copied && *copied == binding) {
				ProjectionIndex index(idx_t(expression - node.expressions.data()));
				count += CountUses({node.Cast<LogicalProjection>().table_index, index});
				return;
			}
			ExpressionIterator::VisitExpression<BoundColumnRefExpression>(
			    **expression, [&](const BoundColumnRefExpression &column) { count += column.Binding() == binding; });
		});
	};
	visit_operator(aggregate);
	for (LogicalOperator &node : path) {
		if (&node != excluded.get()) {
			visit_operator(node);
		}
	}
	return count;
}

std::optional<ColumnExpression> PartialFragment::TraceRange(const Expression &expression,
                                                            ExpressionType comparison) const {
	auto traced = expression.Copy();
	std::set<idx_t> positions;
	auto has_other_input = false;
	ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
	    traced, [&](BoundColumnRefExpression &column, unique_ptr<Expression> &slot) {
		    optional_ptr<const ColumnBinding> binding = &column.Binding();
		    for (auto node : path) {
			    auto projected = FindProjected(node, binding);
			    binding = projected ? FindBinding(**projected) : binding;
		    }
		    has_other_input |= !binding || binding->table_index != scan.table_index;
		    positions.insert(binding ? binding->column_index.GetIndex() : 0);
		    slot = make_uniq<BoundReferenceExpression>(column.GetReturnType(), 0U);
	    });
	if (has_other_input || positions.size() != 1) {
		return std::nullopt;
	}
	auto &id = scan.GetColumnIds()[*positions.begin()];
	if (!RangeFilter::IsRange(comparison, scan.GetColumnType(id))) {
		return std::nullopt;
	}
	return ColumnExpression {*positions.begin(), scan.GetTable()->GetStorageIndex(id), std::move(traced)};
}

void PartialFragment::WriteExpression(KeyWriter &key, const Expression &expression) {
	described_expressions.push_back(expression);
	key.WriteObject(expression);
}

void PartialFragment::WriteOperator(KeyWriter &key, LogicalOperator &node, PartialQuery &query) {
	key.WriteNumber(static_cast<uint64_t>(node.type));
	for (auto index : node.GetTableIndex()) {
		key.WriteNumber(index.index);
	}
	for (auto &expression : node.expressions) {
		auto is_filter = node.type == LogicalOperatorType::LOGICAL_FILTER;
		if (auto range = is_filter ? TraceRange(*expression, expression->GetExpressionType()) : std::nullopt) {
			described_expressions.push_back(*expression);
			query.range_filters.emplace_back(range->position, range->column, *range->expression, false);
			continue;
		}
		key.WriteNumber(1);
		auto is_compression =
		    std::any_of(compressions.begin(), compressions.end(), [&](auto slot) { return slot.get() == &expression; });
		WriteExpression(key,
		                is_compression ? *expression->Cast<BoundFunctionExpression>().GetChildren()[0] : *expression);
	}
	key.WriteNumber(0);
	if (node.children.size() < 2) {
		return;
	}
	auto bindings = node.children[1]->GetColumnBindings();
	key.WriteNumber(bindings.size());
	for (idx_t index = 0; index < bindings.size(); index++) {
		key.WriteObject(bindings[index]);
		key.WriteObject(node.children[1]->types[index]);
	}
	if (node.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
		auto &join = node.Cast<LogicalComparisonJoin>();
		key.WriteNumber(static_cast<uint64_t>(join.join_type));
		key.WriteNumber(join.conditions.size());
		for (auto &condition : join.conditions) {
			key.WriteNumber(condition.IsComparison() ? static_cast<uint64_t>(condition.GetComparisonType()) : 0);
			WriteExpression(key, condition.IsComparison() ? condition.GetLHS() : condition.GetJoinExpression());
			if (condition.IsComparison()) {
				WriteExpression(key, condition.GetRHS());
			}
		}
	}
}

void PartialFragment::WriteScan(KeyWriter &key, PartialQuery &query) {
	auto &table = *scan.GetTable();
	// These two only keep tables from replacing each other's entries. The keys of rows identify their content.
	key.WriteNumber(
	    CastPointerToValue(TunedCatalog::FindCatalog(table.ParentCatalog().GetAttached())->zones.cache.get()));
	key.WriteText(GetQualifiedName(table));
	key.WriteNumber(scan.table_index.index);
	key.WriteNumber(scan.GetColumnIds().size());
	for (auto &id : scan.GetColumnIds()) {
		query.columns.push_back(table.GetStorageIndex(id).GetPrimaryIndex());
		key.WriteNumber(query.columns.back());
		key.WriteObject(scan.GetColumnType(id));
	}
	for (auto &entry : scan.table_filters) {
		auto position = entry.GetIndex().GetIndex();
		auto &id = scan.GetColumnIndex(entry.GetIndex());
		for (const Expression &conjunct :
		     ListConjuncts(*ExpressionFilter::GetExpressionFilter(entry.Filter(), "pailfs").expr)) {
			if (IsDynamicFilter(conjunct)) {
				continue;
			}
			// The plan can evaluate an optional filter or not, so it removes no row that the query needs.
			auto child = ExpressionFilter::GetOptionalFilterChild(conjunct);
			for (const Expression &condition : ListConjuncts(child ? *child : conjunct)) {
				if (RangeFilter::IsRange(condition.GetExpressionType(), scan.GetColumnType(id))) {
					described_expressions.push_back(condition);
					query.range_filters.emplace_back(position, table.GetStorageIndex(id), condition, child != nullptr);
				} else {
					key.WriteKey({position, child != nullptr});
					WriteExpression(key, condition);
				}
			}
		}
	}
	for (auto &entry : scan.table_filters.GetMultiColumnFilters()) {
		auto &filter = ExpressionFilter::GetExpressionFilter(*entry, "pailfs");
		auto child = ExpressionFilter::GetOptionalFilterChild(*filter.expr);
		key.WriteKey({DConstants::INVALID_INDEX - filter.column_indexes.size(), child != nullptr});
		for (auto index : filter.column_indexes) {
			key.WriteNumber(index.GetIndex());
		}
		WriteExpression(key, child ? *child : *filter.expr);
	}
}

void PartialFragment::DescribeQuery(PartialQuery &query) {
	KeyWriter key;
	key.WriteNumber(aggregate.groups.size());
	for (idx_t index = 0; index < aggregate.groups.size(); index++) {
		key.WriteNumber(compressions[index] != nullptr);
		if (compressions[index]) {
			key.WriteObject(*FindBinding(*aggregate.groups[index]));
		} else {
			WriteExpression(key, *aggregate.groups[index]);
		}
	}
	WriteOperator(key, aggregate, query);
	for (auto node : path) {
		WriteOperator(key, node, query);
	}
	WriteScan(key, query);
	query.fragment_key = key.ComputeKey();
}

bool PartialFragment::IsDeterministic(ClientContext &context) const {
	return std::all_of(described_expressions.begin(), described_expressions.end(),
	                   [&](const Expression &expression) { return IsDeterministicExpression(context, expression); });
}

bool PartialFragment::CanThrow() const {
	return std::any_of(described_expressions.begin(), described_expressions.end(), CanFailOnRow);
}

vector<JoinBound> PartialFragment::ListBounds(idx_t index) const {
	auto &node = path[index].get();
	if (node.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
		return {};
	}
	auto &join = node.Cast<LogicalComparisonJoin>();
	auto bindings = join.children[1]->GetColumnBindings();
	if ((join.join_type != JoinType::INNER && join.join_type != JoinType::SEMI) ||
	    std::any_of(bindings.begin(), bindings.end(), [&](auto binding) { return CountUses(binding, join) > 0; })) {
		return {};
	}
	vector<JoinBound> bounds;
	for (auto &condition : join.conditions) {
		auto operand =
		    condition.IsComparison() ? TraceRange(condition.GetLHS(), condition.GetComparisonType()) : std::nullopt;
		if (!operand || condition.GetRHS().GetReturnType() != condition.GetLHS().GetReturnType()) {
			return {};
		}
		auto value = condition.GetRHS().Copy();
		ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
		    value, [&](BoundColumnRefExpression &reference, unique_ptr<Expression> &slot) {
			    auto column = std::find(bindings.begin(), bindings.end(), reference.Binding()) - bindings.begin();
			    slot = make_uniq<BoundReferenceExpression>(reference.GetReturnType(), idx_t(column));
		    });
		bounds.push_back({std::move(*operand), condition.GetComparisonType(), std::move(value)});
	}
	return bounds;
}

} // namespace pailfs
