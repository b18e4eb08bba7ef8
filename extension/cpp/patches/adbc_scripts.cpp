#include "patches/adbc_scripts.hpp"

#include "common/host_calls.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "patches/adbc_streams.hpp"

namespace pailfs {
namespace {

constexpr const char *STATE_KEY = "pailfs_adbc_scripts";
// The overload of `PreparedStatement::Submit` that the driver calls for each row of parameters.
constexpr const char *SUBMIT_SYMBOL =
    "_ZN6duckdb17PreparedStatement6SubmitERSt13unordered_mapINS_10IdentifierENS_18BoundParameterDataENS_"
    "22IdentifierHashFunctionENS_18IdentifierEqualityESaISt4pairIKS2_S3_EEERKNS_15QueryParametersE";

atomic<void *> stock_submission;

struct QueryRecord {
	bool can_repeat = true;
	bool has_arrow_parameters = false;
	// The connection's `execution_counter` at the query's last execution, or 0 before its first.
	uint64_t execution_number = 0;
};

struct QueryRecords : ClientContextState {
	explicit QueryRecords(DuckDBAdbcConnectionWrapper &connection) : connection(connection) {
	}

	DuckDBAdbcConnectionWrapper &connection;
	// The statement lock of `connection` protects this.
	unordered_map<AdbcStatementLayout *, QueryRecord> by_statement;
};

shared_ptr<QueryRecords> GetQueryRecords(DuckDBAdbcConnectionWrapper &connection) {
	return GetAdbcContext(connection).registered_state->GetOrCreate<QueryRecords>(STATE_KEY, connection);
}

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

void CheckExecution(QueryRecords &records, PreparedStatement &query) {
	auto execution_number = records.connection.execution_counter.load();
	ScanStatements(records.connection, [&](AdbcStatementLayout &statement) {
		auto wrapper = reinterpret_cast<PreparedStatementWrapper *>(statement.query);
		if (!wrapper || wrapper->statement.get() != &query) {
			return;
		}
		auto &record = records.by_statement[&statement];
		// One execution submits the query for each row of its parameters.
		if (record.execution_number == execution_number) {
			return;
		}
		if (!record.can_repeat && record.execution_number != 0) {
			throw InvalidInputException("pailfs: DuckDB's ADBC driver would repeat only the last statement of this "
			                            "query; run it on a new cursor, or execute each statement separately");
		}
		record.execution_number = execution_number;
		record.has_arrow_parameters =
		    record.has_arrow_parameters || (query.GetParameterCount() > 0 && statement.bound_stream.release &&
			                                !HasNumberedColumns(statement.bound_stream));
	});
}

unique_ptr<QueryResult> SubmitQuery(PreparedStatement *query, identifier_map_t<BoundParameterData> &values,
                                    const QueryParameters &parameters) {
	auto context = query->TryGetContext();
	if (auto records = context ? context->registered_state->Get<QueryRecords>(STATE_KEY) : nullptr) {
		CheckExecution(*records, *query);
	}
	return reinterpret_cast<decltype(&SubmitQuery)>(stock_submission.load())(query, values, parameters);
}

} // namespace

bool CanRepeatLastStatement(const vector<unique_ptr<SQLStatement>> &statements) {
	return statements.empty() || std::none_of(statements.begin(), statements.end() - 1, ChangesRows);
}

void RecordAdbcQuery(DuckDBAdbcConnectionWrapper &connection, AdbcStatementLayout &statement, bool can_repeat) {
	auto records = GetQueryRecords(connection);
	lock_guard<mutex> guard(GetAdbcStatementLock(connection));
	auto &entries = records->by_statement;
	if (auto &open_statements = GetAdbcStatements(connection); entries.size() > 2 * open_statements.size()) {
		unordered_set<void *> addresses(open_statements.begin(), open_statements.end());
		for (auto entry = entries.begin(); entry != entries.end();) {
			entry = addresses.count(entry->first) > 0 ? std::next(entry) : entries.erase(entry);
		}
	}
	entries[&statement] = {can_repeat};
}

bool HasRunWithArrowParameters(DuckDBAdbcConnectionWrapper &connection, AdbcStatementLayout &statement) {
	auto records = GetQueryRecords(connection);
	lock_guard<mutex> guard(GetAdbcStatementLock(connection));
	auto entry = records->by_statement.find(&statement);
	return statement.query && entry != records->by_statement.end() && entry->second.has_arrow_parameters;
}

void RegisterAdbcScripts(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{SUBMIT_SYMBOL, reinterpret_cast<void *>(SubmitQuery), &stock_submission}});
}

} // namespace pailfs
