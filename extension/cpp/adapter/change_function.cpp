#include "adapter/change_function.hpp"

#include "adapter/proxy_catalog.hpp"
#include "common/cancellation.hpp"
#include "duckdb/catalog/default/default_functions.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/parsed_data/create_macro_info.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "pailfs-extension/src/changes/bridge.rs.h"

namespace pailfs {
namespace {

constexpr const char *FUNCTION_NAME = "pailfs_wait_for_change";
constexpr double DEFAULT_TIMEOUT_SECONDS = 30;

struct WaitArguments : TableFunctionData {
	string database_name;
	uint64_t after_version = 0;
	double timeout_seconds = 0;
};

struct WaitState : GlobalTableFunctionState {
	ChangeWaitResult change {};
};

unique_ptr<FunctionData> BindWait(ClientContext &, TableFunctionBindInput &input, vector<LogicalType> &types,
                                  vector<Identifier> &names) {
	auto &values = input.inputs;
	if (values[1].IsNull() || values[1].GetValue<int64_t>() < 0) {
		throw InvalidInputException("after_version must be a version of at least 0, not %s", values[1].ToString());
	}
	auto arguments = make_uniq<WaitArguments>();
	arguments->database_name = values[0].ToString();
	arguments->after_version = values[1].GetValue<uint64_t>();
	arguments->timeout_seconds = values[2].IsNull() ? INFINITY : values[2].GetValue<double>();
	if (!(arguments->timeout_seconds >= 0)) {
		throw InvalidInputException("timeout must be at least 0 seconds, not %s", values[2].ToString());
	}
	names = {Identifier("version"), Identifier("tables"), Identifier("has_definition_change")};
	types = {LogicalType::BIGINT, LogicalType::LIST(LogicalType::VARCHAR), LogicalType::BOOLEAN};
	return std::move(arguments);
}

unique_ptr<GlobalTableFunctionState> WaitForChange(ClientContext &context, TableFunctionInitInput &input) {
	auto &arguments = input.bind_data->Cast<WaitArguments>();
	auto &databases = DatabaseManager::Get(context);
	auto database = databases.GetDatabase(Identifier(arguments.database_name));
	if (!database) {
		throw InvalidInputException("no database named \"%s\" is attached", arguments.database_name);
	}
	auto proxy = dynamic_cast<ProxyCatalog *>(&database->GetCatalog());
	if (!proxy) {
		throw InvalidInputException("database %s is not a pailfs reader, and only a reader can wait for a change",
		                            database->GetName());
	}
	EnableCancellation(context);
	auto state = make_uniq<WaitState>();
	auto wait =
	    CallRust([&] { return start_change_wait(*proxy->reader, arguments.after_version, arguments.timeout_seconds); });
	while (!state->change.is_finished) {
		if (databases.GetDatabase(Identifier(arguments.database_name)) != database) {
			throw InvalidInputException("database \"%s\" was detached during the wait", arguments.database_name);
		}
		try {
			state->change = CallRust([&] { return wait->continue_wait(); });
		} catch (IOException &) {
			if (!IsQueryInterrupted()) {
				throw;
			}
		}
		if (IsQueryInterrupted()) {
			throw InterruptException();
		}
	}
	return std::move(state);
}

void ScanChange(ClientContext &, TableFunctionInput &input, DataChunk &output) {
	auto &change = input.global_state->Cast<WaitState>().change;
	if (change.version == 0) {
		return;
	}
	vector<Value> tables;
	for (auto &name : change.tables) {
		tables.emplace_back(string(name));
	}
	output.data[0].Append(Value::BIGINT(NumericCast<int64_t>(std::exchange(change.version, 0))));
	output.data[1].Append(change.has_tables ? Value::LIST(LogicalType::VARCHAR, tables)
	                                        : Value(output.data[1].GetType()));
	output.data[2].Append(Value::BOOLEAN(change.has_definition_change));
	output.SetChildCardinality(1);
}

} // namespace

void RegisterChangeFunction(ExtensionLoader &loader) {
	TableFunction function(Identifier(FUNCTION_NAME), vector<LogicalType>(), ScanChange, BindWait, WaitForChange);
	function.GetSignature()
	    .AddParameter(Identifier("db"), LogicalType::VARCHAR)
	    .AddParameter(Identifier("after_version"), LogicalType::BIGINT)
	    .AddParameter(Identifier("timeout"), LogicalType::DOUBLE, Value::DOUBLE(DEFAULT_TIMEOUT_SECONDS));
	// The wait then blocks the client's thread. A scalar function could block each thread of DuckDB's pool.
	function.global_initialization = TableFunctionInitialization::INITIALIZE_ON_SCHEDULE;
	loader.RegisterFunction(std::move(function));
	loader.RegisterFunction(*DefaultFunctionGenerator::CreateInternalMacroInfo(
	    {DEFAULT_SCHEMA, FUNCTION_NAME,
		 "(db, after_version, timeout := 30) AS (SELECT system.main.struct_pack(version, tables, "
		 "has_definition_change) FROM system.main.pailfs_wait_for_change(db, after_version, timeout))"}));
}

void QualifyChangeFunction(SQLStatement &statement) {
	if (statement.type != StatementType::SELECT_STATEMENT ||
	    statement.Cast<SelectStatement>().node->type != QueryNodeType::SELECT_NODE) {
		return;
	}
	auto &table = statement.Cast<SelectStatement>().node->Cast<SelectNode>().from_table;
	if (table && table->type == TableReferenceType::TABLE_FUNCTION) {
		auto &call = table->Cast<TableFunctionRef>().function->Cast<FunctionExpression>();
		if (auto name = call.FunctionName(); name == FUNCTION_NAME) {
			call.SetQualifiedName(Identifier::SystemCatalog(), Identifier(DEFAULT_SCHEMA), name);
		}
	}
}

} // namespace pailfs
