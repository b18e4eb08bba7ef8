#include "adapter/sql_functions.hpp"

#include "adapter/attach_permissions.hpp"
#include "adapter/change_function.hpp"
#include "adapter/connection_state.hpp"
#include "adapter/proxy_catalog.hpp"
#include "adapter/query_reads.hpp"
#include "adapter/spill_files.hpp"
#include "adapter/writer_catalog.hpp"
#include "common/cancellation.hpp"
#include "duckdb/execution/expression_executor_state.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/transaction/transaction.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {
namespace {

// The arguments in one row of a call of an SQL function, and the attachment that they name.
struct Call {
	ProxyCatalog &GetProxy() const {
		auto proxy = dynamic_cast<ProxyCatalog *>(&database->GetCatalog());
		if (!proxy) {
			throw InvalidInputException("database %s is not a pailfs reader", database->GetName());
		}
		return *proxy;
	}
	optional_ptr<Writer> FindWriter() const {
		auto catalog = dynamic_cast<WriterCatalog *>(&database->GetCatalog());
		return catalog ? &*catalog->writer : nullptr;
	}
	// NULL and negative versions stand for no version.
	uint64_t GetVersionArgument() const {
		return arguments[1].IsNull() ? 0
		                             : NumericCast<uint64_t>(MaxValue<int64_t>(arguments[1].GetValue<int64_t>(), 0));
	}
	// Replaces the connection's hold, which takes effect in its next transaction.
	void SetHold(std::shared_ptr<rust::Box<Hold>> hold) const {
		auto &state = ConnectionState::Get(context);
		lock_guard<mutex> guard(state.lock);
		for (auto entry = state.holds.begin(); entry != state.holds.end();) {
			entry = entry->second.IsReplacedBy(entry->first, *database) ? state.holds.erase(entry) : std::next(entry);
		}
		state.holds[database->oid] = {database->GetName(), std::move(hold)};
	}

	ClientContext &context;
	shared_ptr<AttachedDatabase> database;
	vector<Value> arguments;
};

Call CreateCall(ClientContext &context, vector<Value> arguments) {
	auto database = DatabaseManager::Get(context).GetDatabase(Identifier(arguments[0].ToString()));
	if (!database) {
		throw InvalidInputException("no database named \"%s\" is attached", arguments[0].ToString());
	}
	return {context, std::move(database), std::move(arguments)};
}

Value CreateVersionValue(uint64_t version) {
	return Value::BIGINT(NumericCast<int64_t>(version));
}

Value GetVersion(const Call &call) {
	if (auto writer = call.FindWriter()) {
		// Starts the snapshot, so that later statements of the transaction see no commit after the result.
		if (!call.context.transaction.IsAutoCommit()) {
			Transaction::Get(call.context, *call.database);
		}
		writer->confirm_epoch();
		return CreateVersionValue(writer->get_version());
	}
	return CreateVersionValue(call.GetProxy().GetVersion(call.context));
}

Value GetStaleness(const Call &call) {
	if (auto writer = call.FindWriter()) {
		writer->confirm_epoch();
		writer->check_failure();
		return Value::DOUBLE(0);
	}
	auto &proxy = call.GetProxy();
	auto version = call.arguments.size() > 1 ? call.GetVersionArgument() : proxy.GetVersion(call.context);
	return Value::DOUBLE(proxy.reader->get_staleness(version));
}

Value WaitForVersion(const Call &call) {
	return CreateVersionValue(call.GetProxy().reader->pin_newest(call.GetVersionArgument(), -1)->get_version());
}

Value HoldVersion(const Call &call, uint64_t version) {
	auto &reader = *call.GetProxy().reader;
	call.SetHold(std::make_shared<rust::Box<Hold>>(reader.hold_version(version)));
	auto warning = string(reader.find_warning());
	return Value::STRUCT({{"version", CreateVersionValue(version)},
	                      {"staleness", Value::DOUBLE(reader.get_staleness(version))},
	                      {"warning", warning.empty() ? Value(LogicalType::VARCHAR) : Value(warning)}});
}

Value HoldSnapshot(const Call &call) {
	auto max_staleness = call.arguments[2].IsNull() ? -1 : call.arguments[2].GetValue<double>();
	if (!call.arguments[2].IsNull() && !(max_staleness >= 0)) {
		throw InvalidInputException("max_staleness must be at least 0 seconds, not %s", call.arguments[2].ToString());
	}
	auto pin = call.GetProxy().reader->pin_newest(call.GetVersionArgument(), max_staleness);
	return HoldVersion(call, pin->get_version());
}

// Holds the snapshot when it is bound, and has no rows.
// A client that only binds it saves the execution of a query in each request. See journal/python-on-the-extension.md.
unique_ptr<FunctionData> BindSnapshot(ClientContext &context, TableFunctionBindInput &input, vector<LogicalType> &types,
                                      vector<Identifier> &names) {
	names.emplace_back(HoldAndDescribeSnapshot(context, input.inputs));
	types.emplace_back(LogicalType::BOOLEAN);
	return make_uniq<TableFunctionData>();
}

Value ReleaseSnapshot(const Call &call) {
	// A writer can have replaced the held attachment.
	if (!call.FindWriter()) {
		call.GetProxy();
	}
	call.SetHold(nullptr);
	return Value::BOOLEAN(true);
}

Value GetStatus(const Call &call) {
	auto writer = call.FindWriter();
	auto status = string(writer ? writer->render_status() : call.GetProxy().reader->render_status());
	return Value(status.insert(status.size() - 1, R"(, "reuse": )" + RenderReuseStatus(*call.context.db)));
}

ScalarFunction CreateFunction(const char *name, vector<LogicalType> types, const LogicalType &result_type,
                              Value (*compute)(const Call &)) {
	auto callback = [compute](DataChunk &input, ExpressionState &state, Vector &result) {
		for (idx_t row = 0; row < input.size(); row++) {
			vector<Value> arguments;
			for (idx_t column = 0; column < input.ColumnCount(); column++) {
				arguments.push_back(input.GetValue(column, row));
			}
			auto call = CreateCall(state.GetContext(), std::move(arguments));
			result.SetValue(row, CallRust([&] { return compute(call); }));
		}
	};
	types.insert(types.begin(), LogicalType::VARCHAR);
	ScalarFunction function(Identifier(name), std::move(types), result_type, callback);
	function.SetVolatile();
	function.SetFallible();
	function.SetNullHandling(FunctionNullHandling::SPECIAL_HANDLING);
	return function;
}

} // namespace

string HoldAndDescribeSnapshot(ClientContext &context, vector<Value> arguments) {
	EnableCancellation(context);
	auto hold = CallRust([&] { return HoldSnapshot(CreateCall(context, std::move(arguments))); });
	auto &fields = StructValue::GetChildren(hold);
	auto warning = fields[2].IsNull() ? "" : StringValue::Get(fields[2]);
	return to_string(BigIntValue::Get(fields[0])) + " " + fields[1].ToString() + " " + warning;
}

void RegisterSqlFunctions(ExtensionLoader &loader) {
	const LogicalType bigint = LogicalType::BIGINT;
	const LogicalType seconds = LogicalType::DOUBLE;
	auto hold = LogicalType::STRUCT({{"version", bigint}, {"staleness", seconds}, {"warning", LogicalType::VARCHAR}});
	loader.RegisterFunction(CreateFunction("pailfs_version", {}, bigint, GetVersion));
	ScalarFunctionSet staleness(Identifier("pailfs_staleness"));
	staleness.AddFunction(CreateFunction("pailfs_staleness", {}, seconds, GetStaleness));
	staleness.AddFunction(CreateFunction("pailfs_staleness", {bigint}, seconds, GetStaleness));
	loader.RegisterFunction(std::move(staleness));
	loader.RegisterFunction(CreateFunction("pailfs_wait_for_version", {bigint}, bigint, WaitForVersion));
	loader.RegisterFunction(CreateFunction("pailfs_hold_snapshot", {bigint, seconds}, hold, HoldSnapshot));
	loader.RegisterFunction(CreateFunction("pailfs_hold_version", {bigint}, hold, [](const Call &call) {
		return HoldVersion(call, call.GetVersionArgument());
	}));
	auto scan_nothing = [](ClientContext &, TableFunctionInput &, DataChunk &) {};
	loader.RegisterFunction(TableFunction(Identifier("pailfs_bind_snapshot"), {LogicalType::VARCHAR, bigint, seconds},
	                                      scan_nothing, BindSnapshot));
	loader.RegisterFunction(CreateFunction("pailfs_release_snapshot", {}, LogicalType::BOOLEAN, ReleaseSnapshot));
	loader.RegisterFunction(CreateFunction("pailfs_status", {}, LogicalType::VARCHAR, GetStatus));
	RegisterChangeFunction(loader);
	loader.RegisterFunction(CreateQueryReadsFunction());
	loader.RegisterFunction(CreateSpillDirectoryFunction());
	loader.RegisterFunction(CreateMainDatabasePermitFunction());
}

} // namespace pailfs
