#include "adapter/statement_hooks.hpp"

#include "adapter/change_function.hpp"
#include "adapter/file_system.hpp"
#include "adapter/proxy_catalog.hpp"
#include "adapter/unused_volumes.hpp"
#include "adapter/writer_catalog.hpp"
#include "common/cancellation.hpp"
#include "duckdb/common/local_file_system.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/database_path_and_type.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_attach.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "patches/adbc_ingestion.hpp"
#include "patches/attach_lock.hpp"
#include "patches/catalog_functions.hpp"
#include "patches/forced_checkpoint.hpp"
#include "patches/replica_sequences.hpp"
#include "replay/view_bindings.hpp"
#include "tuning/index_key.hpp"

namespace pailfs {
namespace {

void InspectSetting(PlannerExtensionInput &input, SQLStatement &statement) {
	if (statement.type != StatementType::SET_STATEMENT) {
		return;
	}
	// An earlier `SET allowed_directories` has replaced the list, and this statement can make it final.
	AllowVolumeFiles(*input.context.db);
	// SQLAlchemy turns the query parameters of its URL into SET statements, after it has opened the path without them.
	auto &set = statement.Cast<SetStatement>();
	auto name = StringUtil::Lower(set.name.GetIdentifierName());
	if (set.scope == SetScope::AUTOMATIC && is_option_name(name) &&
	    DBConfig::GetConfig(input.context).options.database_type == ProxyCatalog::TYPE) {
		throw InvalidInputException("pailfs: %s is a parameter of the path, not a setting; in a SQLAlchemy URL, write "
		                            "the ? as %s, as in duckdb:///pailfs:s3://bucket/prefix%swriter=true",
		                            name, "%3F", "%3F");
	}
}

// The lookup of an unqualified function pins the default database's held version, and so fails once that has expired.
// During a wait, that pin would also keep its replica from advancing.
void QualifyHoldFunctions(SQLStatement &statement) {
	if (statement.type != StatementType::SELECT_STATEMENT ||
	    statement.Cast<SelectStatement>().node->type != QueryNodeType::SELECT_NODE) {
		return;
	}
	for (auto &column : statement.Cast<SelectStatement>().node->Cast<SelectNode>().select_list) {
		if (column->GetExpressionClass() != ExpressionClass::FUNCTION) {
			continue;
		}
		auto &call = column->Cast<FunctionExpression>();
		auto name = call.FunctionName();
		if (name == "pailfs_release_snapshot" || name == "pailfs_hold_snapshot" || name == "pailfs_hold_version" ||
		    name == "pailfs_wait_for_version" || name == "pailfs_wait_for_change") {
			call.SetAlias(call.GetName());
			call.SetQualifiedName(Identifier::SystemCatalog(), Identifier(DEFAULT_SCHEMA), name);
		}
	}
}

void InspectStatement(PlannerExtensionInput &input, SQLStatement &statement) {
	// A relation is bound without a query, so this thread would still follow the connection of its last one.
	EnableCancellation(input.context);
	InspectSetting(input, statement);
	QualifyHoldFunctions(statement);
	QualifyChangeFunction(statement);
	CheckAdbcCommit(input.context, statement);
}

void PrepareAttach(PlannerExtensionInput &input, AttachInfo &info) {
	auto path = info.path;
	auto type = AttachOptions(info.options, AccessMode::AUTOMATIC).db_type;
	if (type.empty()) {
		DBPathAndType::ExtractExtensionPrefix(path, type);
	}
	if (type != ProxyCatalog::TYPE) {
		return;
	}
	// IF NOT EXISTS and OR REPLACE look this name up before DuckDB calls the extension.
	if (info.name.empty()) {
		info.name = DeriveDatabaseName(path);
	}
	if (info.on_conflict != OnCreateConflict::ERROR_ON_CONFLICT) {
		RequestAttachLock(input.context, info.name);
		// Each execution of a prepared statement must request the lock.
		input.binder.GetStatementProperties().always_require_rebind = true;
	}
}

void InspectPlan(PlannerExtensionInput &input, BoundStatement &statement) {
	// Earlier, the lookup of a Python variable would consume the signal, and report a missing table.
	deliver_deferred_sigint();
	ReplayCatalog::RequireRebindIfUnregistered(input.binder.GetStatementProperties());
	if (statement.plan && statement.plan->type == LogicalOperatorType::LOGICAL_ATTACH) {
		PrepareAttach(input, *statement.plan->Cast<LogicalAttach>().info);
	}
	if (statement.plan) {
		MoveForcedCheckpoints(input.context, *statement.plan);
	}
	// DuckDB's own error for a read-only database names no remedy.
	for (auto &entry : input.binder.GetStatementProperties().modified_databases) {
		auto database = DatabaseManager::Get(input.context).GetDatabase(entry.first);
		if (auto proxy = database ? dynamic_cast<ProxyCatalog *>(&database->GetCatalog()) : nullptr) {
			proxy->ThrowReadOnly();
		}
	}
}

} // namespace

void RegisterStatementHooks(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.pre_bind_function = InspectStatement;
	extension.post_bind_function = InspectPlan;
	PlannerExtension::Register(instance.config, extension);
	RegisterUnusedVolumes(instance);
	RegisterAdbcIngestion(instance);
	IsolateCatalogFunctions(instance);
	RegisterViewListings(instance);
	WrapIndexKeyBinding(instance);
	ProtectReplicaSequences(instance);
}

Identifier DeriveDatabaseName(const string &path) {
	// DuckDB takes the name from the last slash, which can be in a query parameter.
	auto url = path.substr(0, path.find('?'));
	StringUtil::Trim(url);
	// The instance's own refuses even to split a path if `disabled_filesystems` names it.
	LocalFileSystem file_system;
	auto name = AttachedDatabase::ExtractDatabaseName(url, file_system);
	return name == "memory" ? Identifier("memory_db") : name;
}

} // namespace pailfs
