#include "patches/interval_functions.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/types/value_map.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/constraints/bound_check_constraint.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_create_index.hpp"
#include "duckdb/planner/operator/logical_insert.hpp"
#include "duckdb/planner/operator/logical_merge_into.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "patches/keyed_aggregates.hpp"

namespace pailfs {
namespace {

constexpr auto UNIFY_ELEMENTS = "__internal_pailfs_unify_elements";
constexpr auto INTERSECT_LISTS = "__internal_pailfs_intersect_lists";

bool ContainsType(const LogicalType &type, LogicalTypeId part) {
	return type.IsComplete() && TypeVisitor::Contains(type, part);
}

bool CanContainInterval(const LogicalType &type) {
	return ContainsType(type, LogicalTypeId::INTERVAL) || ContainsType(type, LogicalTypeId::VARIANT);
}

bool IsOneOf(const Identifier &name, std::initializer_list<const char *> names) {
	return std::count(names.begin(), names.end(), name) > 0;
}

// Computes the keys of a list's elements. `Value` compares intervals as `=` does, but not VARIANTs.
struct ElementKeys : FunctionData {
	explicit ElementKeys(unique_ptr<Expression> expression) : expression(std::move(expression)) {
	}
	unique_ptr<FunctionData> Copy() const override {
		return make_uniq<ElementKeys>(expression->Copy());
	}
	bool Equals(const FunctionData &other) const override {
		return expression->Equals(*other.Cast<ElementKeys>().expression);
	}

	unique_ptr<Expression> expression;
};

unique_ptr<FunctionData> BindElementKeys(BindScalarFunctionInput &input) {
	auto type = input.GetBoundFunction().GetArguments()[0];
	unique_ptr<Expression> keys = make_uniq<BoundReferenceExpression>(type, 0);
	if (ContainsType(type, LogicalTypeId::VARIANT)) {
		ExpressionBinder::PushCollation(input.GetClientContext(), keys, type);
	}
	return make_uniq<ElementKeys>(std::move(keys));
}

Vector ComputeElementKeys(ExpressionState &state, const Vector &lists, idx_t count) {
	auto &expression = *state.expr.Cast<BoundFunctionExpression>().BindInfo()->Cast<ElementKeys>().expression;
	DataChunk input;
	input.data.emplace_back(lists, 0, count);
	input.SetChildCardinality(count);
	Vector keys(expression.GetReturnType(), count);
	ExpressionExecutor(state.GetContext(), expression).ExecuteExpression(input, keys);
	return keys;
}

vector<Value> GetElements(const Vector &lists, idx_t row) {
	auto list = lists.GetValue(row);
	return list.IsNull() ? vector<Value>() : ListValue::GetChildren(list);
}

// Replaces each element of the list by the first equal one.
void UnifyElements(DataChunk &arguments, ExpressionState &state, Vector &result) {
	auto key_lists = ComputeElementKeys(state, arguments.data[0], arguments.size());
	for (idx_t row = 0; row < arguments.size(); row++) {
		auto list = arguments.GetValue(0, row);
		if (!list.IsNull()) {
			value_map_t<idx_t> first_indexes;
			auto elements = ListValue::GetChildren(list);
			auto keys = GetElements(key_lists, row);
			for (idx_t index = 0; index < elements.size(); index++) {
				if (auto [entry, is_new] = first_indexes.emplace(std::move(keys[index]), index); !is_new) {
					elements[index] = elements[entry->second];
				}
			}
			list = Value::LIST(ListType::GetChildType(list.type()), std::move(elements));
		}
		result.SetValue(row, list);
	}
}

// Like `list_intersect`, returns elements of the first list in the order of the longer list.
void IntersectLists(DataChunk &arguments, ExpressionState &state, Vector &result) {
	auto left_key_lists = ComputeElementKeys(state, arguments.data[0], arguments.size());
	auto right_key_lists = ComputeElementKeys(state, arguments.data[1], arguments.size());
	for (idx_t row = 0; row < arguments.size(); row++) {
		auto first_list = arguments.GetValue(0, row);
		if (first_list.IsNull()) {
			result.SetValue(row, first_list);
			continue;
		}
		auto left_keys = GetElements(left_key_lists, row);
		auto right_keys = GetElements(right_key_lists, row);
		value_map_t<idx_t> left_indexes;
		for (idx_t index = 0; index < left_keys.size(); index++) {
			left_indexes.emplace(left_keys[index], index);
		}
		value_set_t unmatched_keys(right_keys.begin(), right_keys.end());
		vector<Value> elements;
		for (auto &key : left_keys.size() > right_keys.size() ? left_keys : right_keys) {
			auto match = left_indexes.find(key);
			if (!key.IsNull() && match != left_indexes.end() && unmatched_keys.erase(key) > 0) {
				elements.push_back(ListValue::GetChildren(first_list)[match->second]);
			}
		}
		result.SetValue(row, Value::LIST(ListType::GetChildType(first_list.type()), std::move(elements)));
	}
}

// Replaces the arguments of `call` by one call of the function `name` with them.
void WrapArguments(ClientContext &context, BoundFunctionExpression &call, const char *name) {
	auto &arguments = call.GetChildrenMutable();
	auto wrapper = FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), Identifier(name),
	                                                          std::exchange(arguments, {}));
	arguments.push_back(std::move(wrapper));
}

// Changes `call` in place, since DuckDB offers no way to replace the body of a lambda.
void ReplaceFunction(ClientContext &context, BoundFunctionExpression &call, const char *name) {
	auto expression = FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), Identifier(name),
	                                                             std::move(call.GetChildrenMutable()));
	auto &replacement = expression->Cast<BoundFunctionExpression>();
	call.FunctionMutable() = replacement.Function();
	call.GetChildrenMutable() = std::move(replacement.GetChildrenMutable());
	call.BindInfoMutable() = std::move(replacement.BindInfoMutable());
}

bool IsIntervalList(const unique_ptr<Expression> &value) {
	return value->GetReturnType().id() == LogicalTypeId::LIST && CanContainInterval(value->GetReturnType());
}

// Returns whether the aggregate `name` compares the stored bytes of its first argument, which has the type `type`.
bool ComparesStoredBytes(const Identifier &name, const LogicalType &type, idx_t argument_count, bool is_window) {
	if (!CanContainInterval(type)) {
		return false;
	}
	auto is_interval = type.id() == LogicalTypeId::INTERVAL;
	if (IsOneOf(name, {"max", "min"})) {
		return is_interval && argument_count == 2;
	}
	if (IsOneOf(name, {"median", "quantile", "quantile_disc"})) {
		return !is_interval;
	}
	if (IsOneOf(name, {"histogram", "mode", "entropy"}) && argument_count == 1) {
		// Outside a window, DuckDB turns these into a GROUP BY.
		return ContainsType(type, LogicalTypeId::VARIANT) || (is_window && !(is_interval && name == "mode"));
	}
	return IsOneOf(name, {"approx_top_k", "histogram", "histogram_exact"});
}

// Returns the name of the aggregate that `call` applies to a list, or an empty one.
Identifier GetListAggregate(ClientContext &context, const BoundFunctionExpression &call) {
	auto &arguments = call.GetChildren();
	auto has_name = IsOneOf(call.Function().GetName(),
	                        {"list_aggregate", "array_aggregate", "list_aggr", "array_aggr", "aggregate"}) &&
	                arguments.size() >= 2 && arguments[1]->IsFoldable();
	return has_name ? Identifier(ExpressionExecutor::EvaluateScalar(context, *arguments[1]).ToString()) : Identifier();
}

// The first argument of `call` is a list that can contain intervals.
void CorrectListFunction(ClientContext &context, BoundFunctionExpression &call) {
	auto &arguments = call.GetChildrenMutable();
	auto aggregate = GetListAggregate(context, call);
	if (IsOneOf(call.Function().GetName(), {"list_distinct", "array_distinct", "list_unique", "array_unique"}) ||
	    (arguments.size() == 2 && IsOneOf(aggregate, {"histogram", "mode", "entropy"}))) {
		vector<unique_ptr<Expression>> list;
		list.push_back(std::move(arguments[0]));
		arguments[0] =
		    FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), UNIFY_ELEMENTS, std::move(list));
	} else if (ComparesStoredBytes(aggregate, ListType::GetChildType(arguments[0]->GetReturnType()),
	                               arguments.size() - 1, false)) {
		arguments.insert(arguments.begin() + 1, make_uniq<BoundConstantExpression>(Value(KEYED_AGGREGATE)));
		ReplaceFunction(context, call, "list_aggregate");
	}
}

void CorrectAllCalls(ClientContext &context, Expression &expression) {
	ExpressionIterator::EnumerateChildren(expression, [&](Expression &child) { CorrectAllCalls(context, child); });
	CorrectIntervalFunction(context, expression);
}

void CorrectScalarFunction(ClientContext &context, BoundFunctionExpression &call) {
	auto name = call.Function().GetName();
	auto &arguments = call.GetChildrenMutable();
	if (call.Function().HasBindLambdaCallback() && call.BindInfo()) {
		if (auto body = call.BindInfo()->Cast<LambdaFunctionData>().GetLambdaExpression()) {
			CorrectAllCalls(context, const_cast<Expression &>(*body));
		}
	} else if ((name == "greatest" || name == "least") && CanContainInterval(call.GetReturnType())) {
		WrapArguments(context, call, "list_value");
		arguments.push_back(make_uniq<BoundConstantExpression>(Value(name == "greatest" ? "max" : "min")));
		ReplaceFunction(context, call, "list_aggregate");
	} else if (name == "list_intersect" || name == "array_intersect") {
		if (std::all_of(arguments.begin(), arguments.end(), IsIntervalList)) {
			ReplaceFunction(context, call, INTERSECT_LISTS);
		}
	} else if (!arguments.empty() && IsIntervalList(arguments[0])) {
		CorrectListFunction(context, call);
	}
}

template <class CALL>
void CorrectAggregate(ClientContext &context, CALL &call, BoundAggregateFunction &function) {
	auto &arguments = call.GetChildrenMutable();
	auto name = function.GetName();
	if (arguments.empty() || !call.GetReturnType().IsComplete() ||
	    !ComparesStoredBytes(name, arguments[0]->GetReturnType(), arguments.size(),
	                         std::is_same_v<CALL, BoundWindowExpression>)) {
		return;
	}
	vector<unique_ptr<Expression>> copies;
	for (auto &argument : arguments) {
		copies.push_back(argument->Copy());
	}
	if (IsOneOf(name, {"max", "min"}) && !arguments[0]->IsVolatile()) {
		// `arg_max(x, x, n)` normalizes its second argument, and is faster than the keyed aggregate.
		copies.insert(copies.begin() + 1, arguments[0]->Copy());
		name = Identifier(name == "max" ? "arg_max" : "arg_min");
	} else {
		copies.insert(copies.begin() + 1, make_uniq<BoundConstantExpression>(Value(name.GetIdentifierName())));
		name = Identifier(KEYED_AGGREGATE);
	}
	auto replacement = BindAggregate(context, name, std::move(copies));
	// A call with EXPORT_STATE has another type.
	if (replacement->GetReturnType() == call.GetReturnType()) {
		function = replacement->Function();
		arguments = std::move(replacement->GetChildrenMutable());
		call.BindInfoMutable() = std::move(replacement->BindInfoMutable());
	}
}

template <class WRITE>
void CorrectChecks(ClientContext &context, LogicalOperator &plan) {
	if (plan.type != WRITE::TYPE) {
		return;
	}
	for (unique_ptr<BoundConstraint> &constraint : plan.Cast<WRITE>().bound_constraints) {
		if (constraint->type == ConstraintType::CHECK) {
			CorrectAllCalls(context, *constraint->Cast<BoundCheckConstraint>().expression);
		}
	}
}

// Returns whether each interval in the result of `value` is known to be normalized.
bool IsNormalized(ClientContext &context, const Expression &value) {
	if (!CanContainInterval(value.GetReturnType())) {
		return true;
	}
	if (value.IsFoldable() && value.GetReturnType().id() == LogicalTypeId::INTERVAL) {
		auto constant = ExpressionExecutor::EvaluateScalar(context, value);
		return constant.IsNull() ||
		       constant.ToString() == Value::INTERVAL(IntervalValue::Get(constant).Normalize()).ToString();
	}
	if (value.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return false;
	}
	auto &call = value.Cast<BoundFunctionExpression>();
	auto name = call.Function().GetName();
	return name == "normalized_interval" ||
	       (IsOneOf(name, {"greatest", "least", "list_value", "list_distinct", "list_intersect"}) &&
	        std::all_of(call.GetChildren().begin(), call.GetChildren().end(),
	                    [&](auto &argument) { return IsNormalized(context, *argument); }));
}

void CheckUniqueKey(ClientContext &context, const Expression &key) {
	ExpressionIterator::EnumerateChildren(key, [&](const Expression &child) { CheckUniqueKey(context, child); });
	if (key.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return;
	}
	auto &call = key.Cast<BoundFunctionExpression>();
	if (std::all_of(call.GetChildren().begin(), call.GetChildren().end(),
	                [&](auto &argument) { return IsNormalized(context, *argument); })) {
		return;
	}
	auto corrected_call = call.Copy();
	CorrectIntervalFunction(context, *corrected_call);
	if (!corrected_call->Equals(call)) {
		throw BinderException("pailfs: in a unique index, %s would compare intervals or VARIANTs by their fields, so "
		                      "that 1 day exceeds 30 hours; apply normalized_interval to each interval, use CASE with "
		                      "a comparison, or index a column that stores the result",
		                      call.Function().GetName());
	}
}

} // namespace

void CorrectIntervalFunction(ClientContext &context, Expression &expression) {
	if (expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
		auto &call = expression.Cast<BoundAggregateExpression>();
		CorrectAggregate(context, call, call.FunctionMutable());
	} else if (expression.GetExpressionType() == ExpressionType::WINDOW_AGGREGATE) {
		auto &call = expression.Cast<BoundWindowExpression>();
		CorrectAggregate(context, call, *call.AggregateFunctionMutable());
	} else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
		CorrectScalarFunction(context, expression.Cast<BoundFunctionExpression>());
	}
}

void CorrectIntervalConstraints(ClientContext &context, LogicalOperator &plan) {
	CorrectChecks<LogicalInsert>(context, plan);
	CorrectChecks<LogicalUpdate>(context, plan);
	CorrectChecks<LogicalMergeInto>(context, plan);
	if (plan.type != LogicalOperatorType::LOGICAL_CREATE_INDEX) {
		return;
	}
	auto &index = plan.Cast<LogicalCreateIndex>();
	if (index.info->constraint_type == IndexConstraintType::UNIQUE &&
	    HasPailfsStorage(index.table.ParentCatalog().GetAttached())) {
		for (auto &key : index.unbound_expressions) {
			CheckUniqueKey(context, *key);
		}
	}
}

void RegisterIntervalFunction(DatabaseInstance &instance) {
	RegisterKeyedAggregate(instance);
	auto list = LogicalType::LIST(LogicalType::TEMPLATE("T"));
	for (auto function : {ScalarFunction(UNIFY_ELEMENTS, {list}, list, UnifyElements),
	                      ScalarFunction(INTERSECT_LISTS, {list, list}, list, IntersectLists)}) {
		function.SetBindCallback(BindElementKeys);
		function.SetNullHandling(FunctionNullHandling::SPECIAL_HANDLING);
		ExtensionLoader(instance, "pailfs").RegisterFunction(std::move(function));
	}
}

} // namespace pailfs
