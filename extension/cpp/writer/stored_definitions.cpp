#include "writer/stored_definitions.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/window_function_catalog_entry.hpp"
#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/binary_serializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/function/scalar_macro_function.hpp"
#include "duckdb/function/table_macro_function.hpp"
#include "duckdb/parser/constraints/check_constraint.hpp"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_data/create_index_info.hpp"
#include "duckdb/parser/parsed_data/create_macro_info.hpp"
#include "duckdb/parser/parsed_data/create_table_info.hpp"
#include "duckdb/parser/parsed_data/create_type_info.hpp"
#include "duckdb/parser/parsed_data/create_view_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace pailfs {
namespace {

// The types and the expressions of a definition, at every depth.
struct DefinitionParts {
	explicit DefinitionParts(CreateInfo &info) {
		if (info.type == CatalogType::TABLE_ENTRY) {
			AddTable(info.Cast<CreateTableInfo>());
		} else if (info.type == CatalogType::TYPE_ENTRY) {
			types.push_back(info.Cast<CreateTypeInfo>().type.ToString());
		} else if (info.type == CatalogType::VIEW_ENTRY) {
			AddQuery(*info.Cast<CreateViewInfo>().query->node);
		} else if (info.type == CatalogType::INDEX_ENTRY) {
			for (auto &expression : info.Cast<CreateIndexInfo>().parsed_expressions) {
				AddExpression(*expression);
			}
		} else if (info.type == CatalogType::MACRO_ENTRY || info.type == CatalogType::TABLE_MACRO_ENTRY) {
			for (auto &macro : info.Cast<CreateMacroInfo>().macros) {
				macro->type == MacroType::TABLE_MACRO ? AddQuery(*macro->Cast<TableMacroFunction>().query_node)
				                                      : AddExpression(*macro->Cast<ScalarMacroFunction>().expression);
			}
		}
	}

	void AddTable(CreateTableInfo &table) {
		for (auto &column : table.columns.Logical()) {
			types.push_back(column.Type().ToString());
			if (column.Generated() || column.HasDefaultValue()) {
				AddExpression(column.Generated() ? column.GeneratedExpression() : column.DefaultValue());
			}
		}
		for (auto &constraint : table.constraints) {
			if (constraint->type == ConstraintType::CHECK) {
				AddExpression(*constraint->Cast<CheckConstraint>().expression);
			}
		}
	}

	void AddQuery(QueryNode &query) {
		ParsedExpressionIterator::EnumerateQueryNodeChildren(query, [&](auto &child) { AddExpression(*child); });
	}

	void AddExpression(const ParsedExpression &expression) {
		expressions.push_back(expression);
		if (expression.GetExpressionClass() == ExpressionClass::SUBQUERY) {
			AddQuery(*expression.Cast<SubqueryExpression>().Subquery()->node);
		}
		ParsedExpressionIterator::EnumerateChildren(expression,
		                                            [&](const ParsedExpression &child) { AddExpression(child); });
	}

	vector<string> types;
	vector<const_reference<ParsedExpression>> expressions;
};

// Whether each overload of `entry` that declares all the names in `arguments` has one at another position.
template <class ENTRY>
bool HasMovedArgument(CatalogEntry &entry, const vector<FunctionArgument> &arguments) {
	if (entry.type != ENTRY::Type) {
		return false;
	}
	bool has_moved = false;
	auto &overloads = entry.Cast<ENTRY>().functions;
	for (idx_t overload = 0; overload < overloads.Size(); overload++) {
		auto parameters = overloads.GetFunctionByOffset(overload)->GetSignature().GetParameters();
		bool has_all_names = true, is_in_order = true;
		for (idx_t index = 0; index < arguments.size(); index++) {
			auto has_name = [&](auto &parameter) { return parameter.GetName() == arguments[index].GetName(); };
			if (!arguments[index].GetName().empty()) {
				auto match = std::find_if(parameters.begin(), parameters.end(), has_name);
				has_all_names &= match != parameters.end() && !match->IsVariadic();
				is_in_order &= index < parameters.size() && has_name(parameters[index]);
			}
		}
		if (has_all_names && is_in_order) {
			return false;
		}
		has_moved |= has_all_names;
	}
	return has_moved;
}

// A call of a built-in function that was stored before v2.0.0 is bound by position. That of a macro keeps its names.
template <class CALL>
void CheckArgumentOrder(DatabaseInstance &instance, const ParsedExpression &expression) {
	if (expression.GetExpressionClass() != CALL::TYPE || expression.Cast<CALL>().IsLegacyFunctionCall()) {
		return;
	}
	auto &call = expression.Cast<CALL>();
	auto view = CatalogTransaction::GetSystemTransaction(instance);
	auto &schema = Catalog::GetSystemCatalog(instance).GetSchema(view, Identifier(DEFAULT_SCHEMA));
	auto entry = schema.GetEntry(view, CatalogType::SCALAR_FUNCTION_ENTRY, call.FunctionName());
	if (entry && (HasMovedArgument<ScalarFunctionCatalogEntry>(*entry, call.GetArguments()) ||
	              HasMovedArgument<AggregateFunctionCatalogEntry>(*entry, call.GetArguments()) ||
	              HasMovedArgument<WindowFunctionCatalogEntry>(*entry, call.GetArguments()))) {
		throw SerializationException("the arguments of %s must be in the order of its parameters", call.ToString());
	}
}

void CheckDefinition(AttachedDatabase &database, CreateInfo &info) {
	MemoryStream stream(Allocator::Get(database));
	BinarySerializer::Serialize(info, stream, SerializationOptions(database));
	stream.Rewind();
	auto loaded_info = BinaryDeserializer::Deserialize<CreateInfo>(stream);
	if (database.GetStorageManager().GetStorageVersion() >= StorageVersion::V2_0_0) {
		return;
	}
	DefinitionParts written(info), loaded(*loaded_info);
	for (idx_t index = 0; index < written.types.size(); index++) {
		if (written.types[index] != loaded.types[index]) {
			throw SerializationException("the type %s would become %s", written.types[index], loaded.types[index]);
		}
	}
	for (auto &expression : written.expressions) {
		CheckArgumentOrder<FunctionExpression>(database.GetDatabase(), expression);
		CheckArgumentOrder<WindowExpression>(database.GetDatabase(), expression);
	}
}

} // namespace

void CheckStoredDefinitions(DuckTransaction &transaction) {
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		auto &entry = old_entry.Parent();
		if (entry.deleted || entry.type == CatalogType::DEPENDENCY_ENTRY || entry.type == CatalogType::RENAMED_ENTRY) {
			return;
		}
		try {
			CheckDefinition(transaction.manager.GetDB(), *entry.GetInfo());
		} catch (std::exception &exception) {
			throw TransactionException("pailfs: the database's storage format cannot hold the definition of %s; change "
			                           "it, or attach the writer with a newer STORAGE_VERSION: %s",
			                           entry.name, ErrorData(exception).RawMessage());
		}
	});
}

} // namespace pailfs
