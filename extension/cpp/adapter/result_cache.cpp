#include "adapter/result_cache.hpp"

#include "adapter/result_request.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parser/statement/explain_statement.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/planner_extension.hpp"
#include "reuse/result_rows.hpp"

#include <ostream>

namespace pailfs {
namespace {

constexpr const char *STATE_NAME = "pailfs_results";

struct HookInfo : PlannerExtensionInfo, ResultContext {};

// DuckDB also calls the planner's hooks for plans that it does not run, as in PREPARE or `json_serialize_plan`.
enum class NextBinding : uint8_t { IGNORED, STATEMENT, EXECUTED_QUERY };

struct ResultState : ClientContextState {
	void StatementBegin(ClientContext &) override {
		next_binding = NextBinding::STATEMENT;
		is_explained = false;
	}
	void StatementEnd(ClientContext &context) override {
		next_binding = NextBinding::IGNORED;
		CancelRecording(context);
		SetRequest(nullptr);
	}
	void WriteProfilingInformation(std::ostream &stream) override {
		stream << (request ? request->DescribeExplainedResult() : "");
	}
	void OnTaskStart(ClientContext &) override {
		RecordTask(true);
	}
	void OnTaskStop(ClientContext &) override {
		RecordTask(false);
	}
	void RecordTask(bool has_started) {
		lock_guard<mutex> guard(lock);
		if (request) {
			request->RecordTask(has_started);
		}
	}
	void SetRequest(unique_ptr<ResultRequest> new_request) {
		lock_guard<mutex> guard(lock);
		request.swap(new_request);
	}

	NextBinding next_binding = NextBinding::IGNORED;
	bool is_explained = false;
	// A task can report its stop after the statement has ended, so other threads read `request` under this lock.
	mutex lock;
	unique_ptr<ResultRequest> request;
};

void LookUpResult(PlannerExtensionInput &input, SQLStatement &outer_statement) {
	auto state = input.context.registered_state->Get<ResultState>(STATE_NAME);
	auto binding = state ? std::exchange(state->next_binding, NextBinding::IGNORED) : NextBinding::IGNORED;
	if (binding == NextBinding::IGNORED ||
	    (binding == NextBinding::EXECUTED_QUERY && input.binder.GetBindingMode() != BindingMode::PREPARE)) {
		return;
	}
	reference<SQLStatement> statement = outer_statement;
	if (outer_statement.type == StatementType::EXPLAIN_STATEMENT &&
	    outer_statement.Cast<ExplainStatement>().explain_type == ExplainType::EXPLAIN_ANALYZE) {
		statement = *outer_statement.Cast<ExplainStatement>().stmt;
		state->is_explained = true;
	}
	if (statement.get().type == StatementType::EXECUTE_STATEMENT) {
		state->next_binding = NextBinding::EXECUTED_QUERY;
		return;
	}
	auto query = FindQuery(statement);
	if (!query || !IsReuseEnabled(input.context, Lever::RESULTS)) {
		return;
	}
	state->SetRequest(
	    make_uniq<ResultRequest>(static_cast<HookInfo &>(*input.info), input.binder, state->is_explained));
	if (state->request->FindResult(statement, *query)) {
		ReplaceByPlaceholder(input.context, statement);
	}
}

void CompletePlan(PlannerExtensionInput &input, BoundStatement &statement) {
	auto state = input.context.registered_state->Get<ResultState>(STATE_NAME);
	if (!state || !statement.plan) {
		return;
	}
	state->next_binding = NextBinding::IGNORED;
	if (!state->request) {
		return;
	}
	state->request->CompletePlan(input.binder, statement);
	// DuckDB would run every optimizer on the child of this operator.
	if (state->request->IsHit() && statement.plan->type == LogicalOperatorType::LOGICAL_EXECUTE) {
		statement.plan = std::move(statement.plan->children[0]);
	}
}

} // namespace

void RegisterResultCache(DatabaseInstance &instance) {
	PlannerExtension extension;
	extension.pre_bind_function = LookUpResult;
	extension.post_bind_function = CompletePlan;
	extension.planner_info = make_shared_ptr<HookInfo>();
	PlannerExtension::Register(instance.config, extension);
}

void RegisterResultState(ClientContext &context) {
	context.registered_state->GetOrCreate<ResultState>(STATE_NAME);
}

} // namespace pailfs
