#include "patches/interval_functions.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/types/value_map.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"

namespace pailfs {
namespace {

constexpr auto UNIFY_ELEMENTS = "__internal_pailfs_unify_elements";
constexpr auto INTERSECT_LISTS = "__internal_pailfs_intersect_lists";

bool ContainsInterval(const Expression &value) {
	return value.GetReturnType().IsComplete() && TypeVisitor::Contains(value.GetReturnType(), LogicalTypeId::INTERVAL);
}

// Replaces each element of the list by the first equal one.
void UnifyElements(DataChunk &arguments, ExpressionState &, Vector &result) {
	for (idx_t row = 0; row < arguments.size(); row++) {
		auto list = arguments.GetValue(0, row);
		if (!list.IsNull()) {
			value_set_t replacements;
			auto elements = ListValue::GetChildren(list);
			for (auto &element : elements) {
				element = *replacements.insert(element).first;
			}
			list = Value::LIST(ListType::GetChildType(list.type()), std::move(elements));
		}
		result.SetValue(row, list);
	}
}

// Like `list_intersect`, returns elements of the first list in the order of the longer list.
void IntersectLists(DataChunk &arguments, ExpressionState &, Vector &result) {
	for (idx_t row = 0; row < arguments.size(); row++) {
		auto first_list = arguments.GetValue(0, row);
		auto second_list = arguments.GetValue(1, row);
		if (first_list.IsNull()) {
			result.SetValue(row, first_list);
			continue;
		}
		auto &left = ListValue::GetChildren(first_list);
		auto right = second_list.IsNull() ? vector<Value>() : ListValue::GetChildren(second_list);
		value_set_t left_elements(left.begin(), left.end());
		value_set_t unmatched_elements(right.begin(), right.end());
		vector<Value> elements;
		for (auto &element : left.size() > right.size() ? left : right) {
			auto match = left_elements.find(element);
			if (!element.IsNull() && match != left_elements.end() && unmatched_elements.erase(element) > 0) {
				elements.push_back(*match);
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
	return value->GetReturnType().id() == LogicalTypeId::LIST && ContainsInterval(*value);
}

// Returns whether `call` counts or removes the equal elements of its first argument.
bool GroupsElements(ClientContext &context, const BoundFunctionExpression &call) {
	static constexpr std::array SET_FUNCTIONS {"list_distinct", "array_distinct", "list_unique", "array_unique"};
	static constexpr std::array LIST_AGGREGATE_NAMES {"list_aggregate", "array_aggregate", "list_aggr", "array_aggr",
	                                                  "aggregate"};
	static constexpr std::array GROUPING_AGGREGATES {"histogram", "mode", "entropy"};
	auto has_name = [](auto &names, const Identifier &name) {
		return std::count(names.begin(), names.end(), name) > 0;
	};
	auto &arguments = call.GetChildren();
	if (has_name(LIST_AGGREGATE_NAMES, call.Function().GetName()) && arguments.size() == 2 &&
	    arguments[1]->IsFoldable()) {
		return has_name(GROUPING_AGGREGATES,
		                Identifier(ExpressionExecutor::EvaluateScalar(context, *arguments[1]).ToString()));
	}
	return has_name(SET_FUNCTIONS, call.Function().GetName());
}

void CorrectLambdaBody(ClientContext &context, Expression &body) {
	ExpressionIterator::EnumerateChildren(body, [&](Expression &child) { CorrectLambdaBody(context, child); });
	CorrectIntervalFunction(context, body);
}

void CorrectScalarFunction(ClientContext &context, BoundFunctionExpression &call) {
	auto name = call.Function().GetName();
	auto &arguments = call.GetChildrenMutable();
	if (call.Function().HasBindLambdaCallback() && call.BindInfo()) {
		if (auto body = call.BindInfo()->Cast<LambdaFunctionData>().GetLambdaExpression()) {
			CorrectLambdaBody(context, const_cast<Expression &>(*body));
		}
	} else if ((name == "greatest" || name == "least") && ContainsInterval(call)) {
		WrapArguments(context, call, "list_value");
		arguments.push_back(make_uniq<BoundConstantExpression>(Value(name == "greatest" ? "max" : "min")));
		ReplaceFunction(context, call, "list_aggregate");
	} else if (name == "list_intersect" || name == "array_intersect") {
		if (std::all_of(arguments.begin(), arguments.end(), IsIntervalList)) {
			ReplaceFunction(context, call, INTERSECT_LISTS);
		}
	} else if (!arguments.empty() && IsIntervalList(arguments[0]) && GroupsElements(context, call)) {
		vector<unique_ptr<Expression>> list;
		list.push_back(std::move(arguments[0]));
		arguments[0] =
		    FunctionBinder(context).BindScalarFunction(Identifier::DefaultSchema(), UNIFY_ELEMENTS, std::move(list));
	}
}

// Replaces `max(x, n)` by `arg_max(x, x, n)`, which normalizes its second argument.
template <class CALL>
void CorrectExtremes(ClientContext &context, CALL &call, BoundAggregateFunction &function) {
	auto &arguments = call.GetChildrenMutable();
	if ((function.GetName() != "max" && function.GetName() != "min") || arguments.size() != 2 ||
	    call.GetReturnType() != LogicalType::LIST(LogicalType::INTERVAL) || arguments[0]->IsVolatile()) {
		return;
	}
	auto &catalog = Catalog::GetSystemCatalog(context);
	auto &entry = catalog.GetEntry<AggregateFunctionCatalogEntry>(
	    context, QualifiedName(catalog.GetName(), Identifier::DefaultSchema(),
		                       Identifier(function.GetName() == "max" ? "arg_max" : "arg_min")));
	vector<pair<Identifier, unique_ptr<Expression>>> copies;
	for (auto index : {0U, 0U, 1U}) {
		copies.emplace_back(Identifier(), arguments[index]->Copy());
	}
	ErrorData error;
	auto replacement = FunctionBinder(context).BindAggregateFunction(entry, std::move(copies), error);
	if (!replacement) {
		error.Throw();
	}
	function = replacement->Function();
	arguments = std::move(replacement->GetChildrenMutable());
	call.BindInfoMutable() = std::move(replacement->BindInfoMutable());
}

} // namespace

void CorrectIntervalFunction(ClientContext &context, Expression &expression) {
	if (expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
		auto &call = expression.Cast<BoundAggregateExpression>();
		CorrectExtremes(context, call, call.FunctionMutable());
	} else if (expression.GetExpressionType() == ExpressionType::WINDOW_AGGREGATE) {
		auto &call = expression.Cast<BoundWindowExpression>();
		CorrectExtremes(context, call, *call.AggregateFunctionMutable());
	} else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
		CorrectScalarFunction(context, expression.Cast<BoundFunctionExpression>());
	}
}

void RegisterIntervalFunction(DatabaseInstance &instance) {
	auto list = LogicalType::LIST(LogicalType::TEMPLATE("T"));
	for (auto function : {ScalarFunction(UNIFY_ELEMENTS, {list}, list, UnifyElements),
	                      ScalarFunction(INTERSECT_LISTS, {list, list}, list, IntersectLists)}) {
		function.SetNullHandling(FunctionNullHandling::SPECIAL_HANDLING);
		ExtensionLoader(instance, "pailfs").RegisterFunction(std::move(function));
	}
}

} // namespace pailfs
