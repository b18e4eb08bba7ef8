#include "patches/adbc_scripts.hpp"

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/parser/statement/execute_statement.hpp"
#include "duckdb/parser/statement/prepare_statement.hpp"
#include "duckdb/parser/statement/set_statement.hpp"

namespace pailfs {
namespace {

constexpr const char *STATE_KEY = "pailfs_adbc_scripts";

struct ScriptState : ClientContextState {
	// DuckDB can bind one execution twice.
	void QueryEnd(ClientContext &, optional_ptr<ErrorData>) override {
		if (auto entry = has_run_by_name.find(std::exchange(running_name, {})); entry != has_run_by_name.end()) {
			entry->second = true;
		}
	}

	// The text of the last statement of the driver's latest query, if it may run only once.
	string last_statement;
	// The prepared statements that may run only once.
	identifier_map_t<bool> has_run_by_name;
	Identifier running_name;
};

bool ChangesRows(const unique_ptr<SQLStatement> &statement) {
	auto type = statement->type;
	if (type == StatementType::CREATE_STATEMENT) {
		auto &info = *statement->Cast<CreateStatement>().info;
		return info.type == CatalogType::TABLE_ENTRY && info.on_conflict != OnCreateConflict::IGNORE_ON_CONFLICT;
	}
	if (type == StatementType::SET_STATEMENT) {
		return statement->Cast<SetStatement>().scope == SetScope::VARIABLE;
	}
	// A query can change rows too, by a CTE.
	return type != StatementType::PRAGMA_STATEMENT && type != StatementType::LOAD_STATEMENT &&
	       type != StatementType::ATTACH_STATEMENT && type != StatementType::PREPARE_STATEMENT &&
	       type != StatementType::TRANSACTION_STATEMENT;
}

} // namespace

void RecordAdbcScript(ClientContext &context, const vector<unique_ptr<SQLStatement>> &statements) {
	// `executemany` repeats only a last statement with parameters on purpose.
	auto can_repeat = !statements.back()->named_param_map.empty() ||
	                  std::none_of(statements.begin(), statements.end() - 1, ChangesRows);
	context.registered_state->GetOrCreate<ScriptState>(STATE_KEY)->last_statement =
	    can_repeat ? "" : statements.back()->query;
}

void CheckAdbcRepetition(ClientContext &context, SQLStatement &statement) {
	auto is_execution = statement.type == StatementType::EXECUTE_STATEMENT;
	auto state = is_execution || statement.type == StatementType::PREPARE_STATEMENT
	                 ? context.registered_state->Get<ScriptState>(STATE_KEY)
	                 : nullptr;
	if (!state) {
		return;
	}
	auto &entries = state->has_run_by_name;
	if (is_execution) {
		// The driver's execution can bind the user's own EXECUTE inside it.
		auto entry = entries.find(statement.Cast<ExecuteStatement>().name);
		if (entry == entries.end()) {
			return;
		}
		state->running_name = entry->first;
		if (entry->second) {
			throw BinderException("pailfs: DuckDB's ADBC driver would repeat only the last statement of this query; "
			                      "run it on a new cursor, or execute each statement separately");
		}
	} else if (!state->last_statement.empty() && statement.query == state->last_statement) {
		auto &prepared_statements = ClientData::Get(context).prepared_statements;
		for (auto entry = entries.begin(); entry != entries.end();) {
			entry = prepared_statements.count(entry->first) > 0 ? std::next(entry) : entries.erase(entry);
		}
		entries[statement.Cast<PrepareStatement>().name] = false;
		if (statement.Cast<PrepareStatement>().statement->type == StatementType::PREPARE_STATEMENT) {
			// Its execution has the same text, and prepares a statement that can be repeated.
			state->last_statement.clear();
		}
	}
}

} // namespace pailfs
