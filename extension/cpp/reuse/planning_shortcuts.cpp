#include "reuse/planning_shortcuts.hpp"

#include "common/host_calls.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "reuse/reader_connections.hpp"
#include "reuse/request_private_members.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {
namespace {

constexpr const char *CREATE_PLAN_SYMBOL =
    "_ZN6duckdb7Planner10CreatePlanENS_10unique_ptrINS_12SQLStatementESt14default_deleteIS2_ELb1EEE";
constexpr const char *OPTIMIZE_SYMBOL = "_ZN6duckdb7Planner8OptimizeEv";

atomic<void *> stock_create_plan, stock_optimize;

bool MayShortenPlanning(ClientContext &context) {
	return IsReaderConnection(context) && IsReuseEnabled(context, Lever::PLANS);
}

void CreatePlan(Planner &planner, unique_ptr<SQLStatement> statement) {
	auto type = statement->type;
	auto is_request = type == StatementType::SELECT_STATEMENT || type == StatementType::SET_STATEMENT ||
	                  type == StatementType::EXECUTE_STATEMENT || type == StatementType::TRANSACTION_STATEMENT;
	auto &context = planner.context;
	if (is_request && DatabaseManager::Get(context).GetRemoteCatalogCount() == 0 && MayShortenPlanning(context)) {
		(planner.*GetStatementPlanner())(*statement);
	} else {
		reinterpret_cast<decltype(&CreatePlan)>(stock_create_plan.load())(planner, std::move(statement));
	}
}

bool IsConstant(const Expression &expression) {
	return BoundCastExpression::IsCast(expression)
	           ? IsConstant(BoundCastExpression::Child(expression.Cast<BoundFunctionExpression>()))
			   : expression.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
}

bool IsConstantAssignment(const LogicalOperator &plan) {
	if (plan.type != LogicalOperatorType::LOGICAL_SET || plan.children.empty()) {
		return false;
	}
	auto &value = *plan.children[0];
	return value.type == LogicalOperatorType::LOGICAL_PROJECTION && value.expressions.size() == 1 &&
	       IsConstant(*value.expressions[0]) && value.children[0]->type == LogicalOperatorType::LOGICAL_DUMMY_SCAN;
}

void OptimizePlan(Planner &planner) {
	if (IsConstantAssignment(*planner.plan) && MayShortenPlanning(planner.context)) {
		ReuseCache(*planner.context.db, Lever::PLANS).RecordHits();
	} else {
		reinterpret_cast<decltype(&OptimizePlan)>(stock_optimize.load())(planner);
	}
}

} // namespace

void RegisterPlanningShortcuts(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{CREATE_PLAN_SYMBOL, reinterpret_cast<void *>(CreatePlan), &stock_create_plan},
	                             {OPTIMIZE_SYMBOL, reinterpret_cast<void *>(OptimizePlan), &stock_optimize}});
}

} // namespace pailfs
