#include "workarounds/unreplayable_alters.hpp"

#include "adapter/undo_entries.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"

namespace pailfs {
namespace {

unique_ptr<ParseInfo> DeserializeAlterInfo(data_ptr_t extra_data) {
	MemoryStream stream(extra_data + sizeof(idx_t), Load<idx_t>(extra_data));
	BinaryDeserializer deserializer(stream);
	deserializer.Begin();
	deserializer.ReadProperty<string>(100, "column_name");
	return deserializer.ReadProperty<unique_ptr<ParseInfo>>(101, "alter_info");
}

// A VARIANT can contain any type.
bool HasTimeZone(const LogicalType &type) {
	return TypeVisitor::Contains(type, [](const LogicalType &part) {
		return part.id() == LogicalTypeId::TIMESTAMP_TZ || part.id() == LogicalTypeId::TIME_TZ ||
		       part.id() == LogicalTypeId::TIMESTAMP_TZ_NS || part.id() == LogicalTypeId::VARIANT;
	});
}

ReplayRisk AssessFunction(DatabaseInstance &instance, const Identifier &name) {
	if (name == "getvariable" || name == "current_setting") {
		return ReplayRisk::CERTAIN;
	}
	auto transaction = CatalogTransaction::GetSystemTransaction(instance);
	auto &schema = Catalog::GetSystemCatalog(instance).GetSchema(transaction, Identifier(DEFAULT_SCHEMA));
	auto entry = schema.GetEntry(transaction, CatalogType::SCALAR_FUNCTION_ENTRY, name);
	// A macro or a function of the user's can compute anything.
	if (!entry || !entry->internal) {
		return ReplayRisk::CERTAIN;
	}
	if (entry->type == CatalogType::SCALAR_FUNCTION_ENTRY) {
		auto &functions = entry->Cast<ScalarFunctionCatalogEntry>().functions;
		if (functions.GetFunctionByOffset(0)->GetStability() != FunctionStability::CONSISTENT) {
			return ReplayRisk::CERTAIN;
		}
	}
	return ReplayRisk::POSSIBLE;
}

// Only a constant is known to be independent of the session: even the type of a cast depends on the search path.
ReplayRisk AssessExpression(TableCatalogEntry &table, const ParsedExpression &expression) {
	auto risk = ReplayRisk::POSSIBLE;
	switch (expression.GetExpressionClass()) {
	case ExpressionClass::CONSTANT:
		risk = ReplayRisk::NONE;
		break;
	case ExpressionClass::CAST: {
		auto type_name = StringUtil::Upper(expression.Cast<CastExpression>().TargetType().ToString());
		if (StringUtil::Contains(type_name, "TZ") || StringUtil::Contains(type_name, "WITH TIME ZONE")) {
			risk = ReplayRisk::CERTAIN;
		}
		break;
	}
	case ExpressionClass::COLUMN_REF:
		// A name can be a table, a column, a field, a lambda's parameter, or a function such as `current_timestamp`.
		for (auto &name : expression.Cast<ColumnRefExpression>().ColumnNames()) {
			auto &text = name.GetIdentifierName();
			if (table.ColumnExists(name)
			        ? HasTimeZone(table.GetColumn(name).Type())
					: StringUtil::CIStartsWith(text, "current_") || StringUtil::CIStartsWith(text, "localtime")) {
				risk = ReplayRisk::CERTAIN;
			}
		}
		break;
	case ExpressionClass::FUNCTION:
		risk =
		    AssessFunction(table.ParentCatalog().GetDatabase(), expression.Cast<FunctionExpression>().FunctionName());
		break;
	default:
		break;
	}
	ParsedExpressionIterator::EnumerateChildren(
	    expression, [&](const ParsedExpression &child) { risk = std::max(risk, AssessExpression(table, child)); });
	return risk;
}

// `type` is the bound type of the column or of the struct that contains the field.
ReplayRisk AssessDefault(TableCatalogEntry &table, const ColumnDefinition &column, const LogicalType &type) {
	if (!column.HasDefaultValue() || column.DefaultValue().ToString() == "NULL") {
		return ReplayRisk::NONE;
	}
	return std::max(AssessExpression(table, column.DefaultValue()),
	                HasTimeZone(type) ? ReplayRisk::CERTAIN : ReplayRisk::NONE);
}

// The replay of any ALTER binds these expressions again, without the writer's search path.
bool HasBoundExpressions(TableCatalogEntry &table) {
	auto &constraints = table.GetConstraints();
	return table.HasGeneratedColumns() || std::any_of(constraints.begin(), constraints.end(), [](auto &constraint) {
		       return constraint->type == ConstraintType::CHECK;
	       });
}

ReplayRisk AssessAlter(TableCatalogEntry &old_table, TableCatalogEntry &new_table, AlterTableInfo &info) {
	switch (info.alter_table_type) {
	case AlterTableType::ADD_COLUMN: {
		auto &column = info.Cast<AddColumnInfo>().new_column;
		return AssessDefault(old_table, column, new_table.GetColumn(column.Name()).Type());
	}
	case AlterTableType::ADD_FIELD: {
		auto &add_info = info.Cast<AddFieldInfo>();
		return AssessDefault(old_table, add_info.new_field, new_table.GetColumn(add_info.column_path[0]).Type());
	}
	case AlterTableType::ALTER_COLUMN_TYPE: {
		auto &change_info = info.Cast<ChangeColumnTypeInfo>();
		auto is_zoned = HasTimeZone(new_table.GetColumn(change_info.column_path[0]).Type());
		return is_zoned ? ReplayRisk::CERTAIN : AssessExpression(old_table, *change_info.expression);
	}
	default:
		return ReplayRisk::NONE;
	}
}

} // namespace

CatalogChanges InspectCatalogChanges(DuckTransaction &transaction) {
	CatalogChanges changes;
	auto record_risk = [&](ReplayRisk risk, const char *action, CatalogEntry &entry) {
		if (risk > changes.risk) {
			changes.risk = risk;
			changes.description = StringUtil::Format("%s \"%s\"", action, entry.name.GetIdentifierName());
		}
	};
	bool has_dropped_sequence = false;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t extra_data) {
		auto &new_entry = old_entry.Parent();
		if (new_entry.type == CatalogType::DELETED_ENTRY && old_entry.type != CatalogType::DEPENDENCY_ENTRY) {
			// The WAL has the drop of an owned sequence before that of the table that uses it.
			if (has_dropped_sequence && old_entry.type == CatalogType::TABLE_ENTRY) {
				record_risk(ReplayRisk::POSSIBLE, "the drop of a sequence together with table", old_entry);
			}
			has_dropped_sequence |= old_entry.type == CatalogType::SEQUENCE_ENTRY;
		} else if (new_entry.type == CatalogType::TABLE_ENTRY && old_entry.type == CatalogType::TABLE_ENTRY) {
			auto info = DeserializeAlterInfo(extra_data);
			if (info->Cast<AlterInfo>().type == AlterType::ALTER_TABLE) {
				auto risk = AssessAlter(old_entry.Cast<TableCatalogEntry>(), new_entry.Cast<TableCatalogEntry>(),
				                        info->Cast<AlterTableInfo>());
				if (HasBoundExpressions(old_entry.Cast<TableCatalogEntry>()) ||
				    HasBoundExpressions(new_entry.Cast<TableCatalogEntry>())) {
					risk = std::max(risk, ReplayRisk::POSSIBLE);
				}
				record_risk(risk, "the ALTER of table", old_entry);
			}
		}
	});
	return changes;
}

} // namespace pailfs
