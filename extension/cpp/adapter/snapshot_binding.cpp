#include "adapter/snapshot_binding.hpp"

#include "adapter/sql_functions.hpp"
#include "common/host_calls.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/expression/function_expression.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "reuse/levers.hpp"

namespace pailfs {
namespace {

constexpr const char *BIND_SYMBOL =
    "_ZN6duckdb13ClientContext13BindStatementENS_10unique_ptrINS_12SQLStatementESt14default_deleteIS2_ELb1EEE";
constexpr std::string_view CALL_PREFIX = "FROM system.main.pailfs_bind_snapshot(";

atomic<void *> stock_bind;

// Returns the call that is all of `statement`, or null.
optional_ptr<const FunctionExpression> FindSnapshotCall(const SQLStatement &statement) {
	auto &text = statement.query;
	if (statement.type != StatementType::SELECT_STATEMENT || text.rfind(CALL_PREFIX, 0) != 0 ||
	    text.find(')') != text.size() - 1) {
		return nullptr;
	}
	auto node = dynamic_cast<const SelectNode *>(statement.Cast<SelectStatement>().node.get());
	auto table = node ? dynamic_cast<const TableFunctionRef *>(node->from_table.get()) : nullptr;
	return table ? dynamic_cast<const FunctionExpression *>(table->function.get()) : nullptr;
}

// Returns no values unless the arguments are literals that the binder would accept.
vector<Value> ListArguments(const FunctionExpression &call) {
	vector<Literal> literals;
	for (auto &argument : call.GetArguments()) {
		auto constant = dynamic_cast<const ConstantExpression *>(&argument.GetExpression());
		literals.push_back(constant && !argument.HasName() ? constant->GetLiteral() : Literal());
	}
	int64_t min_version = 0;
	if (literals.size() != 3 || literals[0].kind != LiteralKind::STRING || !literals[1].TryGetInt64(min_version) ||
	    !(literals[2].IsNull() || literals[2].IsNumeric())) {
		return {};
	}
	auto max_staleness = literals[2].IsNull() ? Value() : literals[2].ToValue().DefaultCastAs(LogicalType::DOUBLE);
	return {Value(literals[0].text), Value::BIGINT(min_version), max_staleness};
}

StatementSignature BindStatement(ClientContext &context, unique_ptr<SQLStatement> statement) {
	auto call = FindSnapshotCall(*statement);
	auto arguments = call ? ListArguments(*call) : vector<Value>();
	// The planner reports an invalidated instance, and keeps an error from aborting an open transaction.
	if (arguments.empty() || ValidChecker::IsInvalidated(*context.db) || context.transaction.HasActiveTransaction() ||
	    !IsReuseEnabled(context, Lever::PLANS)) {
		return reinterpret_cast<decltype(&BindStatement)>(stock_bind.load())(context, std::move(statement));
	}
	StatementSignature signature;
	signature.types.emplace_back(LogicalType::BOOLEAN);
	context.RunFunctionInTransaction(
	    [&] { signature.names.emplace_back(HoldAndDescribeSnapshot(context, arguments)); });
	deliver_deferred_sigint();
	return signature;
}

} // namespace

void RegisterSnapshotBinding(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{BIND_SYMBOL, reinterpret_cast<void *>(BindStatement), &stock_bind}});
}

} // namespace pailfs
