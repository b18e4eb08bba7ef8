#include "reuse/value_slots.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/main/client_config.hpp"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/compared_operands.hpp"

namespace pailfs {
namespace {

// SQL text cannot contain a NUL, so no user's alias or parameter has this prefix.
constexpr std::string_view SLOT_PREFIX("\0slot", 5);
constexpr const char *VARIABLE_FUNCTION = "getvariable";

Identifier GetSlotName(idx_t index) {
	return Identifier(string(SLOT_PREFIX) + to_string(index));
}

bool HasSlotName(const Expression &expression) {
	return expression.GetAlias().GetIdentifierName().rfind(SLOT_PREFIX, 0) == 0;
}

// Returns NULL unless `call` is `getvariable` of a literal, without a qualifier or a modifier.
Value FindVariableName(const FunctionExpression &call) {
	auto &arguments = call.GetArguments();
	auto is_plain = call.FunctionName() == VARIABLE_FUNCTION && call.GetQualifiedName().Path().size() == 1 &&
	                !call.Distinct() && !call.Filter() && !call.ExportState() &&
	                (!call.OrderBy() || call.OrderBy()->orders.empty()) && arguments.size() == 1 &&
	                !arguments[0].HasName() &&
	                arguments[0].GetExpression().GetExpressionClass() == ExpressionClass::CONSTANT;
	auto name = is_plain ? arguments[0].GetExpression().Cast<ConstantExpression>().GetLiteral().ToValue() : Value();
	return name.type() == LogicalType::VARCHAR ? name : Value();
}

} // namespace

ValueSlots::ValueSlots(ClientContext &context, SelectStatement &query, const ParameterValues &parameters)
    : context(context), query(query), parameters(parameters) {
	VisitComparedOperands(*query.node, [&](unique_ptr<ParsedExpression> &operand) { VisitOperand(operand); });
	// Nothing above has changed the tree, so an exception leaves it intact.
	for (auto &[position, original] : originals) {
		position->swap(original);
	}
}

ValueSlots::~ValueSlots() {
	for (auto &[position, original] : originals) {
		position->swap(original);
	}
}

void ValueSlots::VisitOperand(unique_ptr<ParsedExpression> &operand) {
	if (operand->GetExpressionClass() == ExpressionClass::CAST) {
		return VisitOperand(operand->Cast<CastExpression>().ChildMutable());
	}
	auto value = FindValue(*operand);
	if (value.IsNull() || value.type().IsNested()) {
		return;
	}
	auto is_parameter = operand->GetExpressionClass() == ExpressionClass::PARAMETER;
	if (is_parameter) {
		slot_parameters.insert(operand->Cast<ParameterExpression>().Identifier());
	}
	is_integer_literal.push_back(!is_parameter && value.type().IsIntegral());
	has_variables |= operand->GetExpressionClass() == ExpressionClass::FUNCTION;
	auto slot = make_uniq<ParameterExpression>();
	slot->IdentifierMutable() = GetSlotName(values.size());
	slot->SetAlias(slot->Identifier());
	slot->SetQueryLocation(operand->GetQueryLocation());
	originals.emplace_back(&operand, std::move(slot));
	values.push_back(std::move(value));
}

Value ValueSlots::FindValue(const ParsedExpression &expression) const {
	Value value;
	if (expression.GetExpressionClass() == ExpressionClass::CONSTANT) {
		value = expression.Cast<ConstantExpression>().GetLiteral().ToValue();
	} else if (expression.GetExpressionClass() == ExpressionClass::PARAMETER) {
		// A client can declare another type, to which the binder then casts the value.
		auto entry = parameters.find(expression.Cast<ParameterExpression>().Identifier());
		if (entry != parameters.end() &&
		    entry->second.return_type == BoundParameterData(entry->second.GetValue()).return_type) {
			value = entry->second.GetValue();
		}
	} else if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
		if (auto name = FindVariableName(expression.Cast<FunctionExpression>()); !name.IsNull()) {
			ClientConfig::GetConfig(context).GetUserVariable(StringValue::Get(name), value);
		}
	}
	return value;
}

void ValueSlots::WriteShape(KeyWriter &key) const {
	key.WriteObject(*query.node);
	key.WriteNumber(has_variables);
	for (idx_t index = 0; index < values.size(); index++) {
		key.WriteObject(values[index].type());
		key.WriteNumber(is_integer_literal[index]);
	}
	std::map<string, const BoundParameterData *> sorted_parameters;
	for (auto &[name, value] : parameters) {
		sorted_parameters[name.GetIdentifierName()] = slot_parameters.count(name) ? nullptr : &value;
	}
	key.WriteNumber(query.named_param_map.size());
	for (auto &[name, value] : sorted_parameters) {
		key.WriteText(name);
		key.WriteNumber(value != nullptr);
		if (value) {
			key.WriteObject(*value);
		}
	}
}

bool ValueSlots::AreIsolated() const {
	if (has_variables) {
		EntryLookupInfo lookup(CatalogType::SCALAR_FUNCTION_ENTRY, QualifiedName(Identifier(VARIABLE_FUNCTION)));
		auto entry = Catalog::GetEntry(context, lookup, OnEntryNotFound::RETURN_NULL);
		if (!entry || !entry->ParentCatalog().IsSystemCatalog() || !IsBuiltInEntry(*entry)) {
			return false;
		}
	}
	// Only the text shows the parameters of every kind of node.
	auto text = slot_parameters.empty() ? "" : StringUtil::Lower(query.node->ToString());
	return std::none_of(slot_parameters.begin(), slot_parameters.end(), [&](const Identifier &name) {
		ParameterExpression parameter;
		parameter.IdentifierMutable() = name;
		return StringUtil::Contains(text, StringUtil::Lower(parameter.ToString()));
	});
}

ParameterValues ValueSlots::ListParameters() const {
	auto all_parameters = parameters;
	for (idx_t index = 0; index < values.size(); index++) {
		auto &value = values[index];
		all_parameters.emplace(GetSlotName(index), is_integer_literal[index]
		                                               ? BoundParameterData(value, LogicalType::INTEGER_LITERAL(value))
													   : BoundParameterData(value));
	}
	return all_parameters;
}

optional_idx ValueSlots::FindSlotIndex(const Expression &expression) {
	if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT || !HasSlotName(expression)) {
		return {};
	}
	return std::stoull(expression.GetAlias().GetIdentifierName().substr(SLOT_PREFIX.size()));
}

void ValueSlots::RemoveSlotNames(LogicalOperator &plan) {
	LogicalOperatorVisitor::EnumerateExpressions(plan, [](unique_ptr<Expression> *expression) {
		ExpressionIterator::EnumerateExpression(*expression, [](Expression &node) {
			if (HasSlotName(node)) {
				node.ClearAlias();
			}
		});
	});
	for (auto &child : plan.children) {
		RemoveSlotNames(*child);
	}
}

} // namespace pailfs
