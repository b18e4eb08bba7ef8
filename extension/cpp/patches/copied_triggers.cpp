#include "patches/copied_triggers.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/pragma_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/trigger_catalog_entry.hpp"
#include "duckdb/execution/operator/persistent/physical_copy_database.hpp"
#include "duckdb/execution/operator/persistent/physical_export.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/expression/subquery_expression.hpp"
#include "duckdb/parser/parsed_data/create_schema_info.hpp"
#include "duckdb/parser/parsed_data/create_trigger_info.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/insert_query_node.hpp"
#include "duckdb/parser/statement/copy_database_statement.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

constexpr const char *TRIGGER_FILE_NAME = "triggers.sql";
// The first line of `schema.sql`. Without it, that file belongs to an earlier export into the same directory.
constexpr const char *TRIGGER_NOTICE = "-- pailfs: run triggers.sql after load.sql.\n";
// The first line of `triggers.sql` continues with the source's percent-encoded alias.
constexpr const char *ALIAS_NOTICE = "-- pailfs: exported from ";

string ReadTextFile(FileSystem &file_system, const string &path) {
	auto file = file_system.OpenFile(path, FileFlags::FILE_FLAGS_READ);
	string text(file->GetFileSize(), '\0');
	file_system.Read(*file, text.data(), NumericCast<int64_t>(text.size()), 0);
	return text;
}

void WriteTextFile(FileSystem &file_system, const string &path, string text) {
	auto file = file_system.OpenFile(path, FileFlags::FILE_FLAGS_WRITE | FileFlags::FILE_FLAGS_FILE_CREATE_NEW);
	file_system.Write(*file, text.data(), NumericCast<int64_t>(text.size()));
	file->Close();
}

// Replaces the source's alias in the names of tables, columns, types, functions and sequences, since a trigger can use
// only its own database.
struct AliasChange {
	void VisitName(QualifiedName &name) const {
		auto path = name.Path();
		if (path.size() > 1 && visited_qualifiers) {
			visited_qualifiers->insert(path[0]);
		}
		if (path.size() > 1 && path[0] == source) {
			path[0] = target;
			name = QualifiedName::FromPath(std::move(path));
		}
	}

	void VisitSequenceName(FunctionExpression &call) const {
		auto &function = call.FunctionName();
		if (function != "nextval" && function != "currval" && function != "setval") {
			return;
		}
		for (auto &argument : call.GetArgumentsMutable()) {
			auto &value = argument.GetExpressionMutable();
			QualifiedName name;
			string error;
			if (value->GetExpressionClass() == ExpressionClass::CONSTANT &&
			    value->Cast<ConstantExpression>().GetLiteral().kind == LiteralKind::STRING &&
			    QualifiedName::TryParse(value->Cast<ConstantExpression>().GetLiteral().text, name, error) &&
			    name.Path().size() > 1) {
				VisitName(name);
				value = ConstantExpression::String(name.ToString());
			}
		}
	}

	void VisitExpression(ParsedExpression &expression) const {
		if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
			auto &name = expression.Cast<FunctionExpression>().GetQualifiedNameMutable();
			// The first part of `table.column.function()` is no database.
			if (name.Path().size() < 3 || schema_names.count(name.Path()[1]) > 0) {
				VisitName(name);
			}
			VisitSequenceName(expression.Cast<FunctionExpression>());
		} else if (expression.GetExpressionClass() == ExpressionClass::COLUMN_REF) {
			auto &path = expression.Cast<ColumnRefExpression>().ColumnNamesMutable();
			// Nor is that of `table.column.field`.
			if (path.size() > 3 && schema_names.count(path[1]) > 0) {
				auto name = QualifiedName::FromPath(path);
				VisitName(name);
				path = name.Path();
			}
		} else if (expression.GetExpressionClass() == ExpressionClass::CAST) {
			VisitExpression(expression.Cast<CastExpression>().TargetTypeMutable());
		} else if (expression.GetExpressionClass() == ExpressionClass::TYPE) {
			VisitName(expression.Cast<TypeExpression>().GetQualifiedNameMutable());
		} else if (expression.GetExpressionClass() == ExpressionClass::SUBQUERY) {
			VisitQuery(*expression.Cast<SubqueryExpression>().Subquery()->node);
		}
		ParsedExpressionIterator::EnumerateChildren(expression,
		                                            [&](ParsedExpression &child) { VisitExpression(child); });
	}

	// DuckDB's iterator omits the target of an INSERT.
	void VisitInsertTargets(QueryNode &query) const {
		if (query.type == QueryNodeType::INSERT_QUERY_NODE) {
			VisitName(query.Cast<InsertQueryNode>().qualified_name);
		}
		for (auto &cte : query.cte_map.map) {
			if (cte.second->query_node) {
				VisitInsertTargets(*cte.second->query_node);
			}
		}
	}

	void VisitQuery(QueryNode &query) const {
		VisitInsertTargets(query);
		ParsedExpressionIterator::EnumerateQueryNodeChildren(
		    query, [&](unique_ptr<ParsedExpression> &expression) { VisitExpression(*expression); },
		    [&](TableRef &table) {
			    if (table.type == TableReferenceType::BASE_TABLE) {
				    VisitName(table.Cast<BaseTableRef>().GetQualifiedNameMutable());
			    }
		    });
	}

	Identifier source;
	Identifier target;
	identifier_set_t schema_names {Identifier(DEFAULT_SCHEMA)};
	identifier_set_t *visited_qualifiers = nullptr;
};

struct TableTrigger {
	TableCatalogEntry &table;
	CatalogEntry &entry;

	// Returns a definition that names no database.
	unique_ptr<CreateTriggerInfo> CreateDefinition() const {
		auto info = unique_ptr_cast<CreateInfo, CreateTriggerInfo>(entry.GetInfo());
		info->SetQualifiedName(QualifiedName(entry.name));
		info->base_table->SetQualifiedName(table.ParentSchema().GetQualifiedName(table.name).WithCatalog(Identifier()));
		return info;
	}

	bool IsInVolume() const {
		return HasPailfsStorage(table.ParentCatalog().GetAttached());
	}
};

vector<TableTrigger> ListTriggers(ClientContext &context, Catalog &catalog) {
	vector<TableTrigger> triggers;
	for (CatalogEntry &entry : PhysicalExport::GetNaiveExportOrder(context, catalog)) {
		if (entry.type == CatalogType::TABLE_ENTRY && entry.ParentCatalog().IsDuckCatalog()) {
			auto &table = entry.Cast<TableCatalogEntry>();
			table.ScanTriggers(table.ParentCatalog().GetCatalogTransaction(context),
			                   [&](CatalogEntry &trigger) { triggers.push_back({table, trigger}); });
		}
	}
	return triggers;
}

string FormatTrigger(const TableTrigger &trigger) {
	auto info = trigger.CreateDefinition();
	// DuckDB binds the body with the search path of the session that creates the trigger.
	vector<CatalogSearchEntry> search_path;
	for (auto &dependency : info->dependencies.Set()) {
		auto &path = dependency.entry.schema_path;
		if (dependency.flags.IsAlterBlocking() && !path.empty() &&
		    path != vector<Identifier> {Identifier(DEFAULT_SCHEMA)}) {
			search_path.push_back(CatalogSearchEntry::FromSchemaPath(Identifier(), path));
		}
	}
	if (search_path.empty()) {
		return info->ToString();
	}
	return StringUtil::Format(
	    "SET VARIABLE pailfs_search_path = current_setting('search_path'); SET search_path = %s;\n"
	    "%s\nSET search_path = getvariable('pailfs_search_path'); RESET VARIABLE pailfs_search_path;",
	    SQLString(CatalogSearchEntry::ListToString(search_path)), info->ToString());
}

// Returns the statements that create the triggers of `source` in the default database, if `source` is a volume.
string FormatTriggers(ClientContext &context, Catalog &source) {
	string statements;
	for (auto &trigger : ListTriggers(context, source)) {
		statements += trigger.IsInVolume() ? FormatTrigger(trigger) + "\n" : "";
	}
	return statements;
}

struct PhysicalCompleteExport : PhysicalExport {
	using PhysicalExport::PhysicalExport;

	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		auto &source = Catalog::GetCatalog(context.client, info->GetQualifiedName().Catalog());
		auto statements = FormatTriggers(context.client, source);
		auto &file_system = FileSystem::GetFileSystem(context.client);
		auto result = PhysicalExport::GetDataInternal(context, chunk, input);
		if (!statements.empty()) {
			WriteTextFile(file_system, file_system.JoinPath(info->file_path, TRIGGER_FILE_NAME),
			              ALIAS_NOTICE + StringUtil::URLEncode(source.GetName().GetIdentifierName()) + "\n" +
			                  statements);
			auto schema_path = file_system.JoinPath(info->file_path, "schema.sql");
			WriteTextFile(file_system, schema_path, TRIGGER_NOTICE + ReadTextFile(file_system, schema_path));
		}
		return result;
	}
};

using TriggerDefinitions = vector<unique_ptr<CreateTriggerInfo>>;

AliasChange CreateAliasChange(ClientContext &context, Catalog &source, Catalog &target) {
	AliasChange change {source.GetName(), target.GetName()};
	source.ScanSchemas(context, [&](SchemaCatalogEntry &schema) { change.schema_names.insert(schema.name); });
	return change;
}

// Returns the triggers that `statement` copies, with their names and dependencies in its target.
TriggerDefinitions ListCopiedTriggers(ClientContext &context, CopyDatabaseStatement &statement) {
	TriggerDefinitions definitions;
	auto &source = Catalog::GetCatalog(context, statement.from_database);
	auto &target = Catalog::GetCatalog(context, statement.to_database);
	auto change = CreateAliasChange(context, source, target);
	for (auto &trigger : ListTriggers(context, source)) {
		if (!target.IsDuckCatalog() || (!trigger.IsInVolume() && !HasPailfsStorage(target.GetAttached()))) {
			continue;
		}
		auto info = trigger.CreateDefinition();
		info->SetQualifiedName(
		    trigger.table.ParentSchema().GetQualifiedName(trigger.entry.name).WithCatalog(target.GetName()));
		change.VisitQuery(*info->trigger_action);
		auto dependencies = std::exchange(info->dependencies, {});
		for (auto dependency : dependencies.Set()) {
			dependency.catalog = target.GetName();
			info->dependencies.AddDependency(dependency);
		}
		definitions.push_back(std::move(info));
	}
	return definitions;
}

optional_ptr<TableCatalogEntry> FindTargetTable(ClientContext &context, CreateTriggerInfo &trigger) {
	auto name = trigger.GetQualifiedName().WithName(trigger.base_table->GetQualifiedName().Name());
	auto entry =
	    Catalog::GetEntry(context, EntryLookupInfo(CatalogType::TABLE_ENTRY, name), OnEntryNotFound::RETURN_NULL);
	return entry && entry->type == CatalogType::TABLE_ENTRY ? &entry->Cast<TableCatalogEntry>() : nullptr;
}

// Like DuckDB's copy of a view, this does not bind the definition, whose names would resolve in the default database.
struct PhysicalCompleteCopy : PhysicalCopyDatabase {
	PhysicalCompleteCopy(PhysicalPlan &plan, PhysicalCopyDatabase &stock, TriggerDefinitions triggers)
	    : PhysicalCopyDatabase(plan, stock.types, stock.estimated_cardinality, std::move(stock.info)),
	      triggers(std::move(triggers)) {
	}

	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		auto &target = Catalog::GetCatalog(context.client, info->target_database);
		auto &storage = target.GetAttached().GetStorageManager();
		if (!storage.InMemory() && storage.GetStorageVersion() < StorageVersion::V2_0_0) {
			throw InvalidInputException(
			    "pailfs: the storage format of %s cannot store trigger %s; attach that database "
			    "with STORAGE_VERSION 'v2.0.0', or drop the trigger",
			    target.GetName(), triggers[0]->GetTriggerName());
		}
		auto result = PhysicalCopyDatabase::GetDataInternal(context, chunk, input);
		for (auto &trigger : triggers) {
			FindTargetTable(context.client, *trigger)
			    ->CreateTrigger(target.GetCatalogTransaction(context.client), *trigger);
		}
		return result;
	}

	const TriggerDefinitions triggers;
};

// Its child is an EXPORT DATABASE, or the copy of a schema that has `triggers`.
struct LogicalTriggerCopy : LogicalExtensionOperator {
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		auto &child_plan = planner.CreatePlan(*children[0]);
		if (!triggers.empty()) {
			return planner.Make<PhysicalCompleteCopy>(child_plan.Cast<PhysicalCopyDatabase>(), std::move(triggers));
		}
		auto &stock = child_plan.Cast<PhysicalExport>();
		auto &plan =
		    planner.Make<PhysicalCompleteExport>(stock.types, stock.function, std::move(stock.info),
			                                     stock.estimated_cardinality, std::move(stock.exported_tables));
		for (auto &child : stock.children) {
			plan.children.push_back(child);
		}
		return plan;
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}
	bool SupportSerialization() const override {
		return false;
	}

	TriggerDefinitions triggers;
};

// The last COPY FROM DATABASE that this thread has begun to bind. Its plan does not name the source.
thread_local CopyDatabaseStatement *last_copy = nullptr;
thread_local const Binder *last_copy_binder = nullptr;

// Either database can have had another alias for the copy of the schema, so this ignores one former alias.
bool AreActionsEqual(const QueryNode &left, const QueryNode &right, AliasChange change) {
	auto format_action = [&](const QueryNode &action, const Identifier &alias) {
		auto copy = action.Copy();
		change.source = alias;
		change.VisitQuery(*copy);
		return copy->ToString();
	};
	identifier_set_t aliases {change.target};
	change.visited_qualifiers = &aliases;
	format_action(left, change.target);
	format_action(right, change.target);
	change.visited_qualifiers = nullptr;
	return std::any_of(aliases.begin(), aliases.end(), [&](const Identifier &alias) {
		return (alias == change.target || change.schema_names.count(alias) == 0) &&
		       format_action(left, alias) == format_action(right, alias);
	});
}

bool HasDefinition(TriggerCatalogEntry &trigger, CreateTriggerInfo &definition, const AliasChange &change) {
	return trigger.name == definition.GetTriggerName() && trigger.timing == definition.timing &&
	       trigger.for_each == definition.for_each &&
	       AreActionsEqual(*trigger.trigger_action, *definition.trigger_action, change);
}

// The copied rows already include the effects of the copied triggers, so those must not run again. DuckDB can suppress
// only all triggers of a table.
void SuppressCopiedTriggers(PlannerExtensionInput &input, CopyDatabaseStatement &statement) {
	auto copies = ListCopiedTriggers(input.context, statement);
	reference_map_t<TableCatalogEntry, vector<reference<CreateTriggerInfo>>> copies_by_table;
	for (auto &copy : copies) {
		if (auto table = FindTargetTable(input.context, *copy);
		    table && copy->event_type == TriggerEventType::INSERT_EVENT) {
			copies_by_table[*table].push_back(*copy);
		}
	}
	for (auto &table_copies : copies_by_table) {
		TableCatalogEntry &table = table_copies.first;
		auto &definitions = table_copies.second;
		auto change = CreateAliasChange(input.context, Catalog::GetCatalog(input.context, statement.from_database),
		                                table.ParentCatalog());
		// A schema that only the target has is no former alias either.
		table.ParentCatalog().ScanSchemas(input.context,
		                                  [&](SchemaCatalogEntry &schema) { change.schema_names.insert(schema.name); });
		Identifier copied_name, other_name;
		table.ScanTriggers(table.ParentCatalog().GetCatalogTransaction(input.context), [&](CatalogEntry &entry) {
			auto &trigger = entry.Cast<TriggerCatalogEntry>();
			auto is_equal = [&](CreateTriggerInfo &definition) { return HasDefinition(trigger, definition, change); };
			if (trigger.event_type == TriggerEventType::INSERT_EVENT) {
				(std::any_of(definitions.begin(), definitions.end(), is_equal) ? copied_name : other_name) =
				    trigger.name;
			}
		});
		if (!copied_name.empty() && !other_name.empty()) {
			throw InvalidInputException(
			    "pailfs: the copy of table %s would run trigger %s, and so also %s, whose effects "
			    "the source already has; drop one of them until the data is copied",
			    table.name, other_name, copied_name);
		}
		if (!copied_name.empty()) {
			GetBinderState(input.binder)->trigger_expanded_tables.insert(table);
		}
	}
}

void InspectCopy(PlannerExtensionInput &input, SQLStatement &statement) {
	auto is_copy = statement.type == StatementType::COPY_DATABASE_STATEMENT;
	if (is_copy || last_copy_binder == &input.binder) {
		last_copy = is_copy ? &statement.Cast<CopyDatabaseStatement>() : nullptr;
		last_copy_binder = &input.binder;
	}
	if (is_copy && last_copy->copy_type == CopyDatabaseType::COPY_DATA) {
		SuppressCopiedTriggers(input, *last_copy);
	}
}

void AddTriggerCopy(PlannerExtensionInput &input, BoundStatement &statement) {
	auto type = statement.plan ? statement.plan->type : LogicalOperatorType::LOGICAL_INVALID;
	TriggerDefinitions triggers;
	if (type == LogicalOperatorType::LOGICAL_COPY_DATABASE && last_copy && last_copy_binder == &input.binder) {
		triggers = ListCopiedTriggers(input.context, *last_copy);
	}
	if (type == LogicalOperatorType::LOGICAL_EXPORT || !triggers.empty()) {
		auto plan = make_uniq<LogicalTriggerCopy>();
		plan->triggers = std::move(triggers);
		plan->children.push_back(std::move(statement.plan));
		statement.plan = std::move(plan);
	}
}

optional_ptr<CreateInfo> FindCreateInfo(SQLStatement &statement, CatalogType type) {
	auto info =
	    statement.type == StatementType::CREATE_STATEMENT ? statement.Cast<CreateStatement>().info.get() : nullptr;
	return info && info->type == type ? info : nullptr;
}

// Returns `script`, the content of `triggers.sql`, with the alias of the default database instead of its source's.
// `stock_script` creates the schemas.
string AdaptTriggerScript(ClientContext &context, const string &script, const string &stock_script) {
	if (!StringUtil::StartsWith(script, ALIAS_NOTICE)) {
		return script;
	}
	auto alias = script.substr(0, script.find('\n')).substr(strlen(ALIAS_NOTICE));
	AliasChange change {Identifier(StringUtil::URLDecode(alias)), DatabaseManager::GetDefaultDatabase(context)};
	Parser stock_parser(context);
	stock_parser.ParseQuery(stock_script);
	for (auto &statement : stock_parser.statements) {
		if (auto info = FindCreateInfo(*statement, CatalogType::SCHEMA_ENTRY)) {
			change.schema_names.insert(info->Cast<CreateSchemaInfo>().SchemaName());
		}
	}
	Parser parser(context);
	parser.ParseQuery(script);
	string statements;
	for (auto &statement : parser.statements) {
		auto info = FindCreateInfo(*statement, CatalogType::TRIGGER_ENTRY);
		if (info) {
			change.VisitQuery(*info->Cast<CreateTriggerInfo>().trigger_action);
		}
		statements += (info ? info->ToString() : statement->query) + "\n;";
	}
	return statements;
}

std::atomic<pragma_query_t> expand_stock_import;

string ExpandImport(ClientContext &context, const FunctionParameters &parameters) {
	auto statements = expand_stock_import.load()(context, parameters);
	if (StringUtil::StartsWith(statements, TRIGGER_NOTICE)) {
		auto &file_system = FileSystem::GetFileSystem(context);
		auto path = file_system.JoinPath(parameters.values[0].ToString(), TRIGGER_FILE_NAME);
		statements += AdaptTriggerScript(context, ReadTextFile(file_system, path), statements);
	}
	return statements;
}

} // namespace

void RegisterTriggerCopies(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.pre_bind_function = InspectCopy;
	extension.post_bind_function = AddTriggerCopy;
	PlannerExtension::Register(instance.config, std::move(extension));
	auto transaction = CatalogTransaction::GetSystemTransaction(instance);
	auto &schema = Catalog::GetSystemCatalog(instance).GetSchema(transaction, Identifier(DEFAULT_SCHEMA));
	auto entry = schema.GetEntry(transaction, CatalogType::PRAGMA_FUNCTION_ENTRY, Identifier("import_database"));
	entry->Cast<PragmaFunctionCatalogEntry>().functions.ApplyToFunctions([](PragmaFunction &pragma) {
		if (pragma.query != ExpandImport) {
			expand_stock_import = pragma.query;
			pragma.query = ExpandImport;
		}
	});
}

} // namespace pailfs
