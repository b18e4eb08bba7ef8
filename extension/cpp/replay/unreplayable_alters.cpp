#include "replay/unreplayable_alters.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/common/file_system.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"

namespace pailfs {
namespace {

// A VARIANT can contain any type.
bool HasTimeZone(const LogicalType &type) {
	return TypeVisitor::Contains(type, [](const LogicalType &part) {
		return part.id() == LogicalTypeId::TIMESTAMP_TZ || part.id() == LogicalTypeId::TIME_TZ ||
		       part.id() == LogicalTypeId::TIMESTAMP_TZ_NS || part.id() == LogicalTypeId::VARIANT;
	});
}

// A user's type is unbound here, and can be an alias of one with a time zone.
bool IsPlainType(const TypeExpression &expression) {
	if (expression.GetTypeName() == "json") {
		return true;
	}
	auto type = UnboundType::TryDefaultBind(expression);
	return !HasTimeZone(type) && !TypeVisitor::Contains(type, LogicalTypeId::UNBOUND);
}

// Whether the result of `function` depends only on its arguments, none of which has a time zone. A function that
// compares strings is absent, because it applies the session's collation.
bool IsPureFunction(TableCatalogEntry &table, const FunctionExpression &function) {
	static const case_insensitive_set_t NAMES = {
	    "+",     "-",     "*",   "||",    "abs",   "ceil",        "concat", "floor",     "length", "list_value",
	    "lower", "ltrim", "md5", "round", "rtrim", "struct_pack", "substr", "substring", "trim",   "upper"};
	// A qualifier can be an argument, as in `column.concat('')`, or the schema of a macro. The parser adds `main`.
	auto &path = function.GetQualifiedName().Path();
	if (path.size() > 1 && (path.size() > 2 || path[0] != "main" || table.ColumnExists(path[0]))) {
		return false;
	}
	auto &name = function.FunctionName();
	if (name != "strptime" && name != "try_strptime") {
		return NAMES.count(name.GetIdentifierName()) != 0;
	}
	// The format is the last argument. With %z or %Z, the result has a time zone.
	bool has_plain_format = false;
	ParsedExpressionIterator::EnumerateChildren(function, [&](const ParsedExpression &argument) {
		has_plain_format = argument.GetExpressionClass() == ExpressionClass::CONSTANT &&
		                   argument.ToString().find_first_of("zZ") == string::npos;
	});
	return has_plain_format;
}

// Whether an operand of `comparison` is a number or a date, so that no collation applies.
bool HasNonStringOperand(TableCatalogEntry &table, const ParsedExpression &comparison) {
	bool is_found = false;
	ParsedExpressionIterator::EnumerateChildren(comparison, [&](const ParsedExpression &operand) {
		if (operand.GetExpressionClass() == ExpressionClass::CONSTANT) {
			is_found |= operand.Cast<ConstantExpression>().GetLiteral().IsNumeric();
		} else if (operand.GetExpressionClass() == ExpressionClass::COLUMN_REF) {
			auto &name = operand.Cast<ColumnRefExpression>().ColumnNames()[0];
			is_found |= table.ColumnExists(name) &&
			            (table.GetColumn(name).Type().IsNumeric() || table.GetColumn(name).Type().IsTemporal());
		}
	});
	return is_found;
}

// Whether the root of `expression` is in the allowlist. Another function can depend on a setting, as `/` does, or be a
// macro, and a name that is no column can be a function such as `current_timestamp`.
bool IsIndependentOfSession(TableCatalogEntry &table, const ParsedExpression &expression) {
	switch (expression.GetExpressionClass()) {
	case ExpressionClass::CONSTANT:
	case ExpressionClass::CASE:
	case ExpressionClass::CONJUNCTION:
		return true;
	case ExpressionClass::CAST:
		return IsPlainType(expression.Cast<CastExpression>().TargetType());
	case ExpressionClass::COLUMN_REF: {
		auto &name = expression.Cast<ColumnRefExpression>().ColumnNames()[0];
		return table.ColumnExists(name) && !HasTimeZone(table.GetColumn(name).Type());
	}
	case ExpressionClass::FUNCTION:
		return IsPureFunction(table, expression.Cast<FunctionExpression>());
	case ExpressionClass::COMPARISON:
	case ExpressionClass::BETWEEN:
		return HasNonStringOperand(table, expression);
	case ExpressionClass::OPERATOR: {
		auto type = expression.GetExpressionType();
		auto is_list_comparison = type == ExpressionType::COMPARE_IN || type == ExpressionType::COMPARE_NOT_IN;
		return type == ExpressionType::OPERATOR_NOT || type == ExpressionType::OPERATOR_IS_NULL ||
		       type == ExpressionType::OPERATOR_IS_NOT_NULL || type == ExpressionType::OPERATOR_COALESCE ||
		       (is_list_comparison && HasNonStringOperand(table, expression));
	}
	default:
		return false;
	}
}

ReplayRisk AssessExpression(TableCatalogEntry &table, const ParsedExpression &expression) {
	if (!IsIndependentOfSession(table, expression)) {
		return ReplayRisk::CERTAIN;
	}
	auto risk = expression.GetExpressionClass() == ExpressionClass::CONSTANT ? ReplayRisk::NONE : ReplayRisk::POSSIBLE;
	ParsedExpressionIterator::EnumerateChildren(
	    expression, [&](const ParsedExpression &child) { risk = std::max(risk, AssessExpression(table, child)); });
	return risk;
}

// A WAL of DuckDB 1.5 has a typed NULL, which is read as a cast.
const ParsedExpression &SkipCast(const ParsedExpression &expression) {
	auto is_cast = expression.GetExpressionClass() == ExpressionClass::CAST;
	// NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): no caller passes a temporary.
	return is_cast ? expression.Cast<CastExpression>().Child() : expression;
}

// `type` is the bound type of the column or of the struct that contains the field.
ReplayRisk AssessDefault(TableCatalogEntry &table, const ColumnDefinition &column, const LogicalType &type) {
	if (!column.HasDefaultValue() || SkipCast(column.DefaultValue()).ToString() == "NULL") {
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
		auto &type = new_table.GetColumn(change_info.column_path[0]).Type();
		auto &expression = *change_info.expression;
		// No type with a time zone casts to a number. A mount's allowlist, in wal/alter.rs, relies on this case.
		if ((type.IsNumeric() || type.id() == LogicalTypeId::BOOLEAN) &&
		    SkipCast(expression).GetExpressionClass() == ExpressionClass::COLUMN_REF) {
			return ReplayRisk::POSSIBLE;
		}
		// A cast to an enum has an unbound type name. It is skipped, since it names the column's new type.
		if (type.id() == LogicalTypeId::ENUM) {
			return std::max(ReplayRisk::POSSIBLE, AssessExpression(old_table, SkipCast(expression)));
		}
		return HasTimeZone(type) ? ReplayRisk::CERTAIN : AssessExpression(old_table, expression);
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

bool IsRecomputeRequested() {
	return StringUtil::CIEquals(FileSystem::GetEnvVariable("PAILFS_RECOMPUTE_ALTERED_COLUMNS"), "true");
}

ErrorData FindValueError(const CatalogChanges &changes, bool is_writer) {
	if (changes.risk != ReplayRisk::CERTAIN || (is_writer && IsRecomputeRequested())) {
		return {};
	}
	return ErrorData(ExceptionType::INVALID_INPUT,
	                 "a writer on a mount has left " + changes.description +
	                     " in the WAL without its values, and a replay can compute other ones; run CHECKPOINT on "
	                     "that writer. If it has ended, those values are lost: open a writer with the environment "
	                     "variable PAILFS_RECOMPUTE_ALTERED_COLUMNS=true, and the same TimeZone and Calendar, to "
	                     "compute and store them again. For a named snapshot or a restore point, do that on a volume "
	                     "that `pailfs copy` has made of it");
}

} // namespace pailfs
