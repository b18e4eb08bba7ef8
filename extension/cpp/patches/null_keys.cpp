#include "patches/null_keys.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/execution/index/bound_index.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"

namespace pailfs {
namespace {

using ColumnReplacer = std::function<unique_ptr<Expression>(ProjectionIndex)>;

unique_ptr<Expression> ReplaceColumns(const Expression &expression, const ColumnReplacer &get_replacement) {
	auto copy = expression.Copy();
	ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
	    copy, [&](BoundColumnRefExpression &column, unique_ptr<Expression> &slot) {
		    slot = get_replacement(column.Binding().column_index);
	    });
	return copy;
}

// The input of `merge` is a projection of the join.
unique_ptr<Expression> RewriteForSource(LogicalMergeInto &merge, const Expression &expression) {
	return ReplaceColumns(expression, [&](auto index) { return merge.children[0]->expressions[index]->Copy(); });
}

column_binding_set_t ListBindings(const Expression &expression) {
	column_binding_set_t bindings;
	ExpressionIterator::VisitExpression<BoundColumnRefExpression>(
	    expression, [&](auto &column) { bindings.insert(column.Binding()); });
	return bindings;
}

unique_ptr<Expression> CreateConjunction(ExpressionType type, unique_ptr<Expression> left,
                                         unique_ptr<Expression> right) {
	return left ? make_uniq<BoundConjunctionExpression>(type, std::move(left), std::move(right)) : std::move(right);
}

unique_ptr<Expression> CreateValueIf(unique_ptr<Expression> condition, unique_ptr<Expression> value) {
	auto null_value = make_uniq<BoundConstantExpression>(Value(value->GetReturnType()));
	return make_uniq<BoundCaseExpression>(std::move(condition), std::move(value), std::move(null_value));
}

unique_ptr<Expression> CreateNullTest(ExpressionType type, unique_ptr<Expression> value) {
	auto test = make_uniq<BoundOperatorExpression>(type, LogicalType::BOOLEAN);
	test->GetChildrenMutable().push_back(std::move(value));
	return std::move(test);
}

unique_ptr<Expression> CombineConditions(LogicalComparisonJoin &join) {
	vector<JoinCondition> conditions;
	for (auto &condition : join.conditions) {
		conditions.push_back(condition.Copy());
	}
	return JoinCondition::CreateExpression(std::move(conditions));
}

// The join's source and `distinct` have the same columns at the same positions.
void RebindToDistinct(unique_ptr<Expression> &expression, LogicalDistinct &distinct) {
	auto bindings = distinct.GetColumnBindings();
	ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
	    expression, [&](BoundColumnRefExpression &column, unique_ptr<Expression> &) {
		    column.BindingMutable() = bindings[column.Binding().column_index];
	    });
}

// Whether an expression can have different results for two equal values of `type`.
bool HasInexactEquality(const LogicalType &type) {
	return TypeVisitor::Contains(type, [](const LogicalType &part) {
		return !StringType::GetCollation(part).empty() || part.id() == LogicalTypeId::INTERVAL || part.IsFloating();
	});
}

// Returns the collated key of each unique index on exactly `columns`, for the row whose values `get_value` returns.
// Returns none if equal columns imply an equal key.
IndexKeys CreateIndexKeys(ClientContext &context, TableCatalogEntry &table, const unordered_set<column_t> &columns,
                          const std::function<unique_ptr<Expression>(column_t)> &get_value) {
	auto get_type = [&](column_t column) { return table.GetColumns().GetColumn(PhysicalIndex(column)).Type(); };
	if (std::none_of(columns.begin(), columns.end(),
	                 [&](auto column) { return HasInexactEquality(get_type(column)); })) {
		return {};
	}
	IndexKeys keys;
	for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
		if (entry->GetBindState() != IndexBindState::BOUND || !entry->IsUnique()) {
			continue;
		}
		auto index = entry->GetReadHandle<BoundIndex>();
		if (index->GetColumnIdSet() != columns) {
			continue;
		}
		auto &key = keys.emplace_back();
		bool can_differ = false;
		for (auto &part : index->unbound_expressions) {
			key.push_back(ReplaceColumns(*part, [&](auto position) {
				auto column = index->GetColumnIds()[position];
				auto is_column =
				    part->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
				    StringType::GetCollation(part->GetReturnType()) == StringType::GetCollation(get_type(column));
				can_differ |= !is_column && HasInexactEquality(get_type(column));
				return get_value(column);
			}));
			key.back()->SetReturnType(part->GetReturnType());
		}
		if (!can_differ) {
			return {};
		}
	}
	// The lookup of a collation must not hold the lock of the index list.
	for (auto &key : keys) {
		for (auto &part : key) {
			if (auto type = part->GetReturnType(); !StringType::GetCollation(type).empty()) {
				ExpressionBinder::PushCollation(context, part, type);
			}
		}
	}
	return keys;
}

// Returns the physical columns of the table that `comparison`, a condition of the join below `merge`, compares.
unordered_set<column_t> ListComparedColumns(LogicalMergeInto &merge, const Expression &comparison) {
	auto compared_bindings = ListBindings(comparison);
	auto &values = GetInsertedValues(merge);
	unordered_set<column_t> columns;
	for (column_t column = 0; column < values.size(); column++) {
		for (auto &binding : ListBindings(*RewriteForSource(merge, *values[column]))) {
			if (compared_bindings.count(binding) > 0) {
				columns.insert(column);
			}
		}
	}
	return columns;
}

} // namespace

const vector<unique_ptr<Expression>> &GetInsertedValues(LogicalMergeInto &merge) {
	return merge.actions.at(MergeActionCondition::WHEN_NOT_MATCHED_BY_TARGET)[0]->expressions;
}

unique_ptr<Expression> CreateKeyPresence(LogicalMergeInto &merge, const unordered_set<column_t> &columns) {
	unique_ptr<Expression> has_any_key;
	for (auto entry : merge.table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
		if (entry->GetBindState() != IndexBindState::BOUND || !entry->IsUnique()) {
			continue;
		}
		auto index = entry->GetReadHandle<BoundIndex>();
		if (index->GetColumnIdSet() != columns) {
			continue;
		}
		unique_ptr<Expression> has_key;
		for (auto &part : index->unbound_expressions) {
			if (part->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) {
				auto value = ReplaceColumns(*part, [&](auto position) {
					return GetInsertedValues(merge)[index->GetColumnIds()[position]]->Copy();
				});
				has_key = CreateConjunction(ExpressionType::CONJUNCTION_AND, std::move(has_key),
				                            CreateNullTest(ExpressionType::OPERATOR_IS_NOT_NULL, std::move(value)));
			}
		}
		if (!has_key) {
			return nullptr;
		}
		has_any_key = CreateConjunction(ExpressionType::CONJUNCTION_OR, std::move(has_any_key), std::move(has_key));
	}
	return has_any_key ? CreateValueIf(std::move(has_any_key), make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)))
	                   : nullptr;
}

unique_ptr<Expression> CreateSourceKeyPresence(LogicalMergeInto &merge, const Expression &comparison) {
	auto presence = CreateKeyPresence(merge, ListComparedColumns(merge, comparison));
	return presence ? RewriteForSource(merge, *presence) : nullptr;
}

void IgnoreNullKeys(ClientContext &context, LogicalMergeInto &merge, LogicalComparisonJoin &join,
                    LogicalDistinct &distinct) {
	auto presence = CreateSourceKeyPresence(merge, *CombineConditions(join));
	if (!presence) {
		return;
	}
	// As in DuckDB's own target, a UUID makes a row distinct.
	auto distinct_presence = presence->Copy();
	RebindToDistinct(distinct_presence, distinct);
	auto uuid = FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), Identifier("uuid"),
	                                                       vector<unique_ptr<Expression>>());
	distinct.distinct_targets.push_back(
	    CreateValueIf(CreateNullTest(ExpressionType::OPERATOR_IS_NULL, std::move(distinct_presence)), std::move(uuid)));
	auto &source_value = join.conditions[0].LeftReference();
	source_value = CreateValueIf(std::move(presence), std::move(source_value));
}

IndexKeys CreateInsertedKeys(ClientContext &context, LogicalMergeInto &merge, const unordered_set<column_t> &columns) {
	return CreateIndexKeys(context, merge.table, columns,
	                       [&](column_t column) { return GetInsertedValues(merge)[column]->Copy(); });
}

KeyEquality CreateKeyEquality(ClientContext &context, LogicalMergeInto &merge, const Expression &comparison) {
	auto source_index = merge.children[0]->children[0]->children[0]->GetColumnBindings()[0].table_index;
	unordered_map<column_t, unique_ptr<Expression>> stored_values;
	ExpressionIterator::VisitExpression<BoundColumnRefExpression>(comparison, [&](auto &column) {
		if (column.Binding().table_index != source_index && merge.table.ColumnExists(column.GetAlias())) {
			stored_values[merge.table.GetColumn(column.GetAlias()).Physical().index] = column.Copy();
		}
	});
	auto columns = ListComparedColumns(merge, comparison);
	if (std::any_of(columns.begin(), columns.end(), [&](auto column) { return stored_values.count(column) == 0; })) {
		return {};
	}
	// One pass over the indexes, since another connection can create or drop one. A column's binding has its number.
	auto keys = CreateIndexKeys(context, merge.table, columns, [&](column_t column) {
		return make_uniq<BoundColumnRefExpression>(stored_values[column]->GetReturnType(),
		                                           ColumnBinding(source_index, ProjectionIndex(column)));
	});
	KeyEquality result;
	for (auto &key : keys) {
		auto &source_key = result.source_keys.emplace_back();
		unique_ptr<Expression> is_equal;
		for (auto &part : key) {
			auto &source_part = source_key.emplace_back(ReplaceColumns(
			    *part, [&](auto column) { return RewriteForSource(merge, *GetInsertedValues(merge)[column]); }));
			auto stored_part = ReplaceColumns(*part, [&](auto column) { return stored_values[column]->Copy(); });
			is_equal =
			    CreateConjunction(ExpressionType::CONJUNCTION_AND, std::move(is_equal),
				                  BoundComparisonExpression::Create(ExpressionType::COMPARE_EQUAL, source_part->Copy(),
				                                                    std::move(stored_part)));
		}
		result.condition =
		    CreateConjunction(ExpressionType::CONJUNCTION_OR, std::move(result.condition), std::move(is_equal));
	}
	return result;
}

void CompareIndexKeys(ClientContext &context, LogicalMergeInto &merge, LogicalComparisonJoin &join,
                      LogicalDistinct &distinct) {
	auto equality = CreateKeyEquality(context, merge, *CombineConditions(join));
	if (!equality.condition) {
		return;
	}
	join.conditions.emplace_back(std::move(equality.condition));
	for (auto &key : equality.source_keys) {
		for (auto &part : key) {
			RebindToDistinct(distinct.distinct_targets.emplace_back(std::move(part)), distinct);
		}
	}
}

} // namespace pailfs
