#include "patches/ignored_conflicts.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/parser/statement/explain_statement.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_any_join.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "duckdb/storage/table_storage_info.hpp"
#include "patches/collated_keys.hpp"
#include "patches/null_keys.hpp"

namespace pailfs {
namespace {

// The alias of the first default of a MERGE whose deduplication has been removed. No optimizer changes that.
constexpr const char *MARKER_ALIAS = "pailfs_deduplicates_keys";

// Bounds the memory of a filter that only saves time.
constexpr idx_t MAX_SOURCE_KEY_COUNT = 1 << 20;

using KeyColumns = vector<unordered_set<column_t>>;

KeyColumns ListUniqueKeys(ClientContext &context, TableCatalogEntry &table) {
	KeyColumns keys;
	for (auto &index : table.GetStorageInfo(context).index_info) {
		if (index.is_unique) {
			keys.push_back(index.column_set);
		}
	}
	return keys;
}

struct AcceptedKeys : GlobalOperatorState {
	mutex lock;
	// The encoded values of each key.
	vector<unordered_set<string>> values;
};

// Above the join with the table, it drops a row without a match if it has passed one that shares any key.
// Below that join, which compares every pair of rows, it drops a row if it has passed one that shares all keys.
class PhysicalKeyDeduplication : public PhysicalOperator {
public:
	// `row_id_index` is the column of the matching row's id, which exists only above the join.
	PhysicalKeyDeduplication(PhysicalPlan &plan, PhysicalOperator &input, vector<Expressions> keys,
	                         optional_idx row_id_index)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, input.types, input.estimated_cardinality),
	      keys(std::move(keys)), row_id_index(row_id_index) {
		children.push_back(input);
	}

	string GetName() const override {
		return "PAILFS_KEY_DEDUPLICATION";
	}
	bool ParallelOperator() const override {
		return true;
	}
	unique_ptr<GlobalOperatorState> GetGlobalOperatorState(ClientContext &) const override {
		auto state = make_uniq<AcceptedKeys>();
		state->values.resize(keys.size());
		return std::move(state);
	}

	OperatorResultType Execute(ExecutionContext &context, DataChunk &input, DataChunk &output,
	                           GlobalOperatorState &global_state, OperatorState &) const override {
		auto values = ComputeComparedKeys(context.client, input);
		auto &state = global_state.Cast<AcceptedKeys>();
		lock_guard<mutex> guard(state.lock);
		if (!row_id_index.IsValid() && state.values[0].size() > MAX_SOURCE_KEY_COUNT) {
			state.values[0].clear();
		}
		SelectionVector selection(input.size());
		idx_t row_count = 0;
		for (idx_t row = 0; row < input.size(); row++) {
			bool is_new = true;
			for (idx_t key = 0; key < values.size(); key++) {
				is_new &= values[key][row].empty() || state.values[key].count(values[key][row]) == 0;
			}
			for (idx_t key = 0; is_new && key < values.size(); key++) {
				state.values[key].insert(std::move(values[key][row]));
			}
			if (is_new) {
				selection.set_index(row_count++, row);
			}
		}
		output.Slice(input, selection, row_count);
		return OperatorResultType::NEED_MORE_INPUT;
	}

private:
	// Returns the values of each key for `rows`. An empty string equals none.
	vector<vector<string>> ComputeComparedKeys(ClientContext &context, DataChunk &rows) const {
		vector<vector<string>> values;
		for (auto &key : keys) {
			values.push_back(ComputeKeys(context, key, rows));
		}
		if (!row_id_index.IsValid()) {
			vector<string> combined_keys(rows.size());
			for (idx_t key = 0; key < keys.size(); key++) {
				for (idx_t row = 0; row < rows.size(); row++) {
					combined_keys[row] += values[key][row].empty() ? "" : std::to_string(key) + ":" + values[key][row];
				}
			}
			return {std::move(combined_keys)};
		}
		auto has_match = rows.data[row_id_index.GetIndex()].Validity();
		for (auto &key_values : values) {
			for (idx_t row = 0; row < rows.size(); row++) {
				if (has_match.IsValid(row)) {
					key_values[row].clear();
				}
			}
		}
		return values;
	}

	const vector<Expressions> keys;
	const optional_idx row_id_index;
};

// The filter below the join. Unlike a DISTINCT, it keeps the order of the rows, in which the first of two is inserted.
struct LogicalSourceDeduplication : LogicalExtensionOperator {
	LogicalSourceDeduplication(unique_ptr<LogicalOperator> source, vector<Expressions> keys) : key_count(keys.size()) {
		children.push_back(std::move(source));
		for (idx_t key = 0; key < key_count; key++) {
			for (auto &part : keys[key]) {
				expressions.push_back(std::move(part));
				key_indexes.push_back(key);
			}
		}
	}

	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		vector<Expressions> keys(key_count);
		for (idx_t index = 0; index < expressions.size(); index++) {
			keys[key_indexes[index]].push_back(std::move(expressions[index]));
		}
		return planner.Make<PhysicalKeyDeduplication>(planner.CreatePlan(*children[0]), std::move(keys),
		                                              optional_idx());
	}
	vector<ColumnBinding> GetColumnBindings() override {
		return children[0]->GetColumnBindings();
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}
	bool SupportSerialization() const override {
		return false;
	}

	// The key of each expression.
	vector<idx_t> key_indexes;
	const idx_t key_count;
};

unique_ptr<LogicalOperator> &SkipProjections(unique_ptr<LogicalOperator> &plan) {
	return plan->type == LogicalOperatorType::LOGICAL_PROJECTION ? SkipProjections(plan->children[0]) : plan;
}

// Only what DuckDB generates has no location in a statement's text. A USING clause has none either.
bool IsGenerated(LogicalOperator &join) {
	bool is_generated = true;
	LogicalOperatorVisitor::EnumerateExpressions(join, [&](unique_ptr<Expression> *condition) {
		ExpressionIterator::EnumerateExpression(*condition,
		                                        [&](Expression &part) { is_generated &= !part.HasQueryLocation(); });
	});
	return is_generated;
}

// Applies the collations of `type` to `value`. Like a constraint, it ignores `default_collation`.
void PushKeyCollation(ClientContext &context, unique_ptr<Expression> &value, const LogicalType &type) {
	if (Settings::Get<DefaultCollationSetting>(context).empty()) {
		ExpressionBinder::PushCollation(context, value, type);
		return;
	}
	auto key_type = TypeVisitor::VisitReplace(type, [](const LogicalType &part) {
		auto uses_default = part.id() == LogicalTypeId::VARCHAR && StringType::GetCollation(part).empty();
		return uses_default ? LogicalType::VARCHAR_COLLATION("binary") : part;
	});
	ExpressionBinder::PushCollation(context, value, key_type);
}

// `value` is a generated reference to a key column, which only casts and collations can enclose.
void RemoveCollations(unique_ptr<Expression> &value) {
	while (value->GetExpressionType() == ExpressionType::BOUND_FUNCTION) {
		unique_ptr<Expression> argument;
		ExpressionIterator::EnumerateChildren(*value, [&](unique_ptr<Expression> &child) {
			if (child->GetExpressionClass() != ExpressionClass::BOUND_LAMBDA) {
				argument = std::move(child);
			}
		});
		if (!argument) {
			return;
		}
		value = std::move(argument);
	}
}

// Returns a column that `operand` uses, if it has one.
optional_ptr<const BoundColumnRefExpression> FindColumn(const Expression &operand) {
	optional_ptr<const BoundColumnRefExpression> result;
	ExpressionIterator::VisitExpression<BoundColumnRefExpression>(operand, [&](auto &column) { result = column; });
	return result;
}

// Gives `operand` only the collation of its column in `table`, whose name the source's column has too.
void ReplaceCollations(ClientContext &context, TableCatalogEntry &table, unique_ptr<Expression> &operand) {
	RemoveCollations(operand);
	auto type = operand->GetReturnType();
	if (auto column = FindColumn(*operand);
	    type.id() == LogicalTypeId::VARCHAR && column && table.ColumnExists(column->GetAlias())) {
		type = LogicalType::VARCHAR_COLLATION(StringType::GetCollation(table.GetColumn(column->GetAlias()).Type()));
	}
	PushKeyCollation(context, operand, type);
}

// `condition` consists of comparisons and their conjunctions.
void ReplaceOperandCollations(ClientContext &context, TableCatalogEntry &table, Expression &condition) {
	ExpressionIterator::EnumerateChildren(condition, [&](unique_ptr<Expression> &child) {
		if (condition.GetExpressionType() == ExpressionType::COMPARE_EQUAL) {
			ReplaceCollations(context, table, child);
		} else {
			ReplaceOperandCollations(context, table, *child);
		}
	});
}

// An upsert joins and deduplicates on the columns of a unique key. For one of the unnamed type VARCHAR, DuckDB gives
// the source the COLLATE of the key, which can be empty.
bool CanBeUpsert(ClientContext &context, TableCatalogEntry &table, LogicalComparisonJoin &join,
                 LogicalDistinct &distinct) {
	identifier_set_t joined_names, distinct_names;
	unordered_set<column_t> joined_columns;
	for (auto &condition : join.conditions) {
		auto source = FindColumn(*condition.LeftReference()), key = FindColumn(*condition.RightReference());
		if (!source || !key || !table.ColumnExists(key->GetAlias()) || table.GetColumn(key->GetAlias()).Generated()) {
			return false;
		}
		auto &key_type = key->GetReturnType();
		if (key_type.id() == LogicalTypeId::VARCHAR && !key_type.HasAlias() &&
		    (source->GetReturnType().GetTypeInfo().type != LogicalTypeInfoType::STRING_TYPE_INFO ||
		     !StringUtil::CIEquals(StringType::GetCollation(source->GetReturnType()),
		                           StringType::GetCollation(key_type)))) {
			return false;
		}
		joined_names.insert(key->GetAlias());
		joined_columns.insert(table.GetColumn(key->GetAlias()).Physical().index);
	}
	for (auto &target : distinct.distinct_targets) {
		auto column = FindColumn(*target);
		if (!column) {
			return false;
		}
		// An upsert's only other target is a CASE for keys with a NULL.
		auto &value = *distinct.children[0]->expressions[column->Binding().column_index];
		if (value.GetExpressionClass() != ExpressionClass::BOUND_CASE) {
			distinct_names.insert(value.GetAlias());
		}
	}
	auto keys = ListUniqueKeys(context, table);
	return joined_names == distinct_names && std::find(keys.begin(), keys.end(), joined_columns) != keys.end();
}

// Makes the generated `join` and `distinct` compare keys as their constraint does. Returns false if they are no
// upsert's.
bool IgnoreDefaultCollation(ClientContext &context, TableCatalogEntry &table, LogicalOperator &join,
                            LogicalDistinct &distinct) {
	// A nested MERGE can have the same operators.
	if (distinct.distinct_type != DistinctType::DISTINCT_ON ||
	    distinct.children[0]->type != LogicalOperatorType::LOGICAL_PROJECTION || !IsGenerated(*distinct.children[0])) {
		return false;
	}
	if (join.type == LogicalOperatorType::LOGICAL_ANY_JOIN) {
		ReplaceOperandCollations(context, table, *join.Cast<LogicalAnyJoin>().condition);
	} else {
		if (!CanBeUpsert(context, table, join.Cast<LogicalComparisonJoin>(), distinct)) {
			return false;
		}
		for (auto &condition : join.Cast<LogicalComparisonJoin>().conditions) {
			ReplaceCollations(context, table, condition.LeftReference());
			ReplaceCollations(context, table, condition.RightReference());
		}
	}
	for (auto &target : distinct.distinct_targets) {
		ReplaceCollations(context, table, target);
	}
	return true;
}

// Replaces the last of `keys` by its concatenation with each of `index_keys`, unless there is none.
void ExtendLastKey(vector<Expressions> &keys, IndexKeys index_keys) {
	if (index_keys.empty()) {
		return;
	}
	auto columns = std::move(keys.back());
	keys.pop_back();
	for (auto &key : index_keys) {
		for (auto &column : columns) {
			key.push_back(column->Copy());
		}
		keys.push_back(std::move(key));
	}
}

// For several keys, the join has an OR of their comparisons, and its source ends with one DISTINCT ON for each.
void ReplaceStockDeduplication(ClientContext &context, LogicalMergeInto &merge, LogicalAnyJoin &join) {
	auto &comparisons = join.condition->Cast<BoundConjunctionExpression>().GetChildrenMutable();
	vector<reference<unique_ptr<LogicalOperator>>> operators;
	for (LogicalOperator *parent = &join; operators.size() < comparisons.size();) {
		operators.push_back(SkipProjections(parent->children[0]));
		parent = operators.back().get().get();
		if (parent->type != LogicalOperatorType::LOGICAL_DISTINCT) {
			return;
		}
	}
	for (auto distinct = operators.rbegin(); distinct != operators.rend(); ++distinct) {
		distinct->get() = std::move(distinct->get()->children[0]);
	}
	auto source_index = join.children[0]->GetColumnBindings()[0].table_index;
	vector<Expressions> keys;
	for (auto &comparison : comparisons) {
		auto &key = keys.emplace_back();
		ExpressionIterator::VisitExpression<BoundColumnRefExpression>(*comparison, [&](auto &column) {
			if (column.Binding().table_index == source_index) {
				key.push_back(column.Copy());
			}
		});
		auto equality = CreateKeyEquality(context, merge, *comparison);
		if (auto presence = CreateSourceKeyPresence(merge, *comparison)) {
			key.push_back(presence->Copy());
			comparison = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(comparison),
			                                                   std::move(presence));
		}
		if (equality.condition) {
			ExtendLastKey(keys, std::move(equality.source_keys));
			comparison = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(comparison),
			                                                   std::move(equality.condition));
		}
	}
	join.children[0] = make_uniq<LogicalSourceDeduplication>(std::move(join.children[0]), std::move(keys));
	merge.bound_defaults[0]->SetAlias(MARKER_ALIAS);
}

// The binder of this thread's last statement, if that is a MERGE, whose plan can equal that of an INSERT with one key.
thread_local const Binder *merge_binder = nullptr;

void RecordMergeStatement(PlannerExtensionInput &input, SQLStatement &statement) {
	auto is_explained = statement.type == StatementType::EXPLAIN_STATEMENT;
	auto type = is_explained ? statement.Cast<ExplainStatement>().stmt->type : statement.type;
	if (type == StatementType::MERGE_INTO_STATEMENT) {
		merge_binder = &input.binder;
	} else if (merge_binder == &input.binder) {
		merge_binder = nullptr;
	}
}

// DuckDB plans an INSERT with ON CONFLICT as a MERGE of a left join, whose source ends with a DISTINCT ON.
void CorrectInsert(PlannerExtensionInput &input, LogicalMergeInto &merge) {
	auto &join = *merge.children[0]->children[0];
	if (!HasPailfsStorage(merge.table.ParentCatalog().GetAttached()) || join.children.size() != 2 ||
	    !IsGenerated(join) || merge.actions.count(MergeActionCondition::WHEN_NOT_MATCHED_BY_TARGET) == 0) {
		return;
	}
	auto &distinct = *SkipProjections(join.children[0]);
	if (distinct.type != LogicalOperatorType::LOGICAL_DISTINCT) {
		return;
	}
	if (join.type == LogicalOperatorType::LOGICAL_ANY_JOIN &&
	    join.Cast<LogicalAnyJoin>().condition->GetExpressionType() == ExpressionType::CONJUNCTION_OR) {
		IgnoreDefaultCollation(input.context, merge.table, join, distinct.Cast<LogicalDistinct>());
		ReplaceStockDeduplication(input.context, merge, join.Cast<LogicalAnyJoin>());
	} else if (join.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN && merge_binder != &input.binder) {
		auto is_upsert = IgnoreDefaultCollation(input.context, merge.table, join, distinct.Cast<LogicalDistinct>());
		IgnoreNullKeys(input.context, merge, join.Cast<LogicalComparisonJoin>(), distinct.Cast<LogicalDistinct>());
		if (is_upsert) {
			CompareIndexKeys(input.context, merge, join.Cast<LogicalComparisonJoin>(),
			                 distinct.Cast<LogicalDistinct>());
		}
	}
}

// A statement can have several INSERTs, through CTEs and triggers.
void VisitInserts(PlannerExtensionInput &input, LogicalOperator &plan) {
	// The statement of these has had a planner of its own.
	if (plan.type == LogicalOperatorType::LOGICAL_PREPARE || plan.type == LogicalOperatorType::LOGICAL_EXECUTE) {
		return;
	}
	if (plan.type == LogicalOperatorType::LOGICAL_MERGE_INTO &&
	    plan.children[0]->type == LogicalOperatorType::LOGICAL_PROJECTION) {
		CorrectInsert(input, plan.Cast<LogicalMergeInto>());
	}
	for (auto &child : plan.children) {
		VisitInserts(input, *child);
	}
}

} // namespace

void RegisterIgnoredConflicts(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.pre_bind_function = RecordMergeStatement;
	extension.post_bind_function = [](PlannerExtensionInput &input, BoundStatement &statement) {
		if (statement.plan && !input.binder.GetStatementProperties().modified_databases.empty()) {
			VisitInserts(input, *statement.plan);
		}
	};
	PlannerExtension::Register(instance.config, std::move(extension));
}

PhysicalOperator &AddKeyDeduplication(ClientContext &context, PhysicalPlanGenerator &planner, LogicalMergeInto &merge,
                                      PhysicalOperator &input) {
	if (merge.bound_defaults[0]->GetAlias() != MARKER_ALIAS) {
		return input;
	}
	vector<Expressions> keys;
	for (auto &columns : ListUniqueKeys(context, merge.table)) {
		auto &key = keys.emplace_back();
		for (auto column : columns) {
			// The join with the table applies the same collation.
			auto &type = merge.table.GetColumns().GetColumn(PhysicalIndex(column)).Type();
			PushKeyCollation(context, key.emplace_back(GetInsertedValues(merge)[column]->Copy()), type);
		}
		if (auto presence = CreateKeyPresence(merge, columns)) {
			key.push_back(std::move(presence));
		}
		ExtendLastKey(keys, CreateInsertedKeys(context, merge, columns));
	}
	return planner.Make<PhysicalKeyDeduplication>(input, std::move(keys), optional_idx(merge.row_id_start));
}

} // namespace pailfs
