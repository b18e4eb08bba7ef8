#include "patches/adbc_ingestion.hpp"

#include "common/host_calls.hpp"
#include "duckdb/common/adbc/adbc.hpp"
#include "duckdb/common/arrow/arrow_wrapper.hpp"
#include "duckdb/main/capi/capi_internal.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/database_manager.hpp"
#include "patches/adbc_scripts.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// The starts of the symbols of `ConnectionCommit` and `StatementSetSqlQuery` in `duckdb_adbc`.
constexpr const char *COMMIT_SYMBOL_PREFIX = "_ZN11duckdb_adbc16ConnectionCommitE";
constexpr const char *SET_QUERY_SYMBOL_PREFIX = "_ZN11duckdb_adbc20StatementSetSqlQueryE";
// These include the parameter types, so a function with others is not replaced.
constexpr const char *MATERIALIZE_SYMBOL = "_ZN6duckdb27DuckDBAdbcConnectionWrapper18MaterializeStreamsEv";
constexpr const char *INGEST_SYMBOL =
    "_ZN11duckdb_adbc6IngestEP18_duckdb_connectionN6duckdb12optional_ptrINS2_27DuckDBAdbcConnectionWrapperELb1EEEPKc"
    "S7_S7_P16ArrowArrayStreamP9AdbcErrorNS_13IngestionModeEbPl";
constexpr const char *BATCH_SYMBOL =
    "_ZN11duckdb_adbc18BatchToArrayStreamEP10ArrowArrayP11ArrowSchemaP16ArrowArrayStreamP9AdbcError";

atomic<void *> stock_ingestion, stock_materialization, stock_extraction, stock_destruction, stock_batch_conversion;
// The `get_next` of each stream that the driver creates for a bound batch.
atomic<decltype(ArrowArrayStream::get_next)> read_bound_batch;

void ScanStatements(DuckDBAdbcConnectionWrapper &connection,
                    const std::function<void(AdbcStatementLayout &)> &callback) {
	lock_guard<mutex> guard(GetAdbcStatementLock(connection));
	for (auto wrapper : GetAdbcStatements(connection)) {
		callback(*reinterpret_cast<AdbcStatementLayout *>(wrapper));
	}
}

// `StatementSetSqlQuery` passes its statement to no function. But it releases that statement's stream between its calls
// of the next two, so the first gives a stream to each statement, and the second finds the one without.
// This is a stack, because the release of a stream can run another query.
thread_local vector<DuckDBAdbcConnectionWrapper *> preparing_connections;

void ReleasePlaceholder(ArrowArrayStream *stream) {
	stream->release = nullptr;
}

void MaterializeStreams(DuckDBAdbcConnectionWrapper *connection) {
	reinterpret_cast<decltype(&MaterializeStreams)>(stock_materialization.load())(connection);
	if (IsAddressInFunction(__builtin_return_address(0), SET_QUERY_SYMBOL_PREFIX)) {
		preparing_connections.push_back(connection);
		ScanStatements(*connection, [](AdbcStatementLayout &statement) {
			if (!statement.bound_stream.release) {
				statement.bound_stream.release = ReleasePlaceholder;
			}
		});
	}
}

// Precedes a schema or catalog that was set before the statement's last query, either for one ingestion or for all.
constexpr const char *OUTDATED_PREFIX = "pailfs_outdated:";

void MarkOutdatedName(char *&name) {
	if (name && !StringUtil::StartsWith(name, OUTDATED_PREFIX)) {
		duckdb_free(std::exchange(name, strdup((OUTDATED_PREFIX + string(name)).c_str())));
	}
}

// Sets an outdated `catalog` or `schema` to null. Returns false if that changes the target of the ingestion.
bool ClearOutdatedNames(ClientContext &context, const char *&catalog, const char *&schema) {
	auto clear_name = [](const char *&name, const Identifier &default_name) {
		return !name || !StringUtil::StartsWith(name, OUTDATED_PREFIX) ||
		       default_name == Identifier(string(std::exchange(name, nullptr) + strlen(OUTDATED_PREFIX)));
	};
	lock_guard<mutex> guard(GetContextLock(context));
	// The driver takes a null schema for `main`, whatever the search path is.
	return clear_name(catalog, DatabaseManager::TryGetDefaultDatabase(context)) &&
	       clear_name(schema, Identifier::DefaultSchema());
}

struct PreparingStatement {
	DuckDBAdbcConnectionWrapper *connection = nullptr;
	AdbcStatementLayout *statement = nullptr;
};

// The statements that must have a query once the driver has destroyed the key.
thread_local unordered_map<duckdb_extracted_statements, PreparingStatement> preparing_statements;

idx_t ExtractStatements(duckdb_connection connection, const char *query, duckdb_extracted_statements *statements) {
	PreparingStatement current;
	if (!preparing_connections.empty() && IsAddressInFunction(__builtin_return_address(0), SET_QUERY_SYMBOL_PREFIX)) {
		current.connection = preparing_connections.back();
		ScanStatements(*current.connection, [&](AdbcStatementLayout &statement) {
			if (!statement.bound_stream.release) {
				current.statement = &statement;
				if (statement.target_table) {
					duckdb_free(std::exchange(statement.target_table, nullptr));
					MarkOutdatedName(statement.target_schema);
					MarkOutdatedName(statement.target_catalog);
				}
			} else if (statement.bound_stream.release == ReleasePlaceholder) {
				ReleasePlaceholder(&statement.bound_stream);
			}
		});
		preparing_connections.pop_back();
	}
	auto statement_count =
	    reinterpret_cast<decltype(&ExtractStatements)>(stock_extraction.load())(connection, query, statements);
	if (current.statement && (statement_count > 1 || duckdb_extract_statements_error(*statements))) {
		preparing_statements[*statements] = current;
	}
	if (statement_count > 0 && IsAddressInFunction(__builtin_return_address(0), SET_QUERY_SYMBOL_PREFIX)) {
		RecordAdbcScript(*reinterpret_cast<Connection *>(connection)->context,
		                 reinterpret_cast<ExtractStatementsWrapper *>(*statements)->statements);
	}
	return statement_count;
}

// After a syntax error or the failure of an earlier statement, the driver leaves no query. It would execute that
// successfully, unlike a query whose preparation has failed.
void DestroyExtractedStatements(duckdb_extracted_statements *statements) {
	if (auto entry = preparing_statements.extract(statements ? *statements : nullptr)) {
		ScanStatements(*entry.mapped().connection, [&](AdbcStatementLayout &statement) {
			if (&statement == entry.mapped().statement && !statement.query) {
				auto query = make_uniq<PreparedStatementWrapper>();
				query->statement = make_uniq<PreparedStatement>(ErrorData("the query has failed"));
				statement.query = reinterpret_cast<duckdb_prepared_statement>(query.release());
			}
		});
	}
	reinterpret_cast<decltype(&DestroyExtractedStatements)>(stock_destruction.load())(statements);
}

AdbcStatusCode ConvertBatch(ArrowArray *batch, ArrowSchema *schema, ArrowArrayStream *stream, AdbcError *error) {
	auto status =
	    reinterpret_cast<decltype(&ConvertBatch)>(stock_batch_conversion.load())(batch, schema, stream, error);
	if (status == ADBC_STATUS_OK) {
		read_bound_batch = stream->get_next;
	}
	return status;
}

// Replaces the `get_next` of a stream after its ingestion, since it stays bound.
int ReadIngestedStream(ArrowArrayStream *, ArrowArray *batch) {
	batch->release = nullptr;
	return 0;
}

// Python's cursor does not set a repeated query again, although a blank one has left the target, or an ingestion that
// failed to bind its data has set one since. It names the parameters by their indexes, and unlike pandas adds no
// metadata. With pyarrow it binds them as one batch, and with polars as a stream.
bool IsIngestingParameters(DuckDBAdbcConnectionWrapper &connection, const char *table, ArrowArrayStream &rows) {
	bool has_query_with_parameters = false;
	ScanStatements(connection, [&](AdbcStatementLayout &statement) {
		has_query_with_parameters |= statement.target_table == table && duckdb_nparams(statement.query) > 0;
	});
	ArrowSchemaWrapper wrapper;
	auto &schema = wrapper.arrow_schema;
	return (has_query_with_parameters || rows.get_next == read_bound_batch) && rows.get_schema(&rows, &schema) == 0 &&
	       !schema.metadata && schema.n_children > 0 && schema.children[0]->name &&
	       strcmp(schema.children[0]->name, "0") == 0;
}

// Forwards the two calls of an ingestion to `source`, and records its error.
struct CheckedStream : ArrowArrayStream {
	explicit CheckedStream(ArrowArrayStream &source) : ArrowArrayStream(), source(source) {
		get_schema = [](ArrowArrayStream *stream, ArrowSchema *schema) {
			auto &self = *static_cast<CheckedStream *>(stream);
			return self.RecordResult(self.source.get_schema(&self.source, schema));
		};
		get_next = [](ArrowArrayStream *stream, ArrowArray *batch) {
			auto &self = *static_cast<CheckedStream *>(stream);
			self.was_read = true;
			return self.RecordResult(self.source.get_next(&self.source, batch));
		};
	}

	int RecordResult(int error_code) {
		if (error_code != 0) {
			auto message = source.get_last_error(&source);
			error_message = "pailfs: the ingested stream has failed, so roll back; with autocommit, its earlier rows "
			                "are saved: " +
			                string(message ? message : strerror(error_code));
		}
		return error_code;
	}

	ArrowArrayStream &source;
	string error_message;
	bool was_read = false;
};

AdbcStatusCode IngestRows(duckdb_connection connection, optional_ptr<DuckDBAdbcConnectionWrapper> wrapper,
                          const char *catalog, const char *table, const char *schema, ArrowArrayStream *rows,
                          AdbcError *error, int mode, bool is_temporary, int64_t *row_count) {
	if (rows->get_next == ReadIngestedStream || IsIngestingParameters(*wrapper, table, *rows)) {
		SetError(error,
		         StringUtil::Format("pailfs: DuckDB's ADBC driver would write the parameters of this cursor's "
		                            "query into table %s; close the cursor, and run the query on a new one. An "
		                            "intended ingestion also needs a new cursor, and its data as a table or stream, "
		                            "not as a record batch",
		                            table));
		return ADBC_STATUS_INVALID_STATE;
	}
	auto &context = *reinterpret_cast<Connection *>(connection)->context;
	if (!ClearOutdatedNames(context, catalog, schema)) {
		SetError(error, "pailfs: this cursor got a schema or catalog before its last query, so the target of this "
		                "ingestion is ambiguous; pass db_schema_name and catalog_name again, or use a new cursor");
		return ADBC_STATUS_INVALID_STATE;
	}
	CheckedStream stream(*rows);
	auto status = reinterpret_cast<decltype(&IngestRows)>(stock_ingestion.load())(
	    connection, wrapper, catalog, table, schema, &stream, error, mode, is_temporary, row_count);
	if (stream.was_read) {
		ScanStatements(*wrapper, [&](AdbcStatementLayout &statement) {
			if (statement.target_table == table) {
				statement.bound_stream.get_next = ReadIngestedStream;
			}
		});
	}
	if (stream.error_message.empty()) {
		return status;
	}
	lock_guard<mutex> guard(GetContextLock(context));
	if (!context.transaction.IsAutoCommit()) {
		ValidChecker::Invalidate(context.ActiveTransaction(), stream.error_message);
	}
	SetError(error, stream.error_message);
	return ADBC_STATUS_IO;
}

// Starts the next transaction after the driver's commit has failed.
class CommitState : public ClientContextState {
public:
	// A repetition of the failed commit would succeed with that empty transaction.
	void CheckStatement(SQLStatement &statement) {
		// Other clients send the same statements, so only the call stack identifies the driver.
		is_committing =
		    statement.type == StatementType::TRANSACTION_STATEMENT && IsInsideFunction(COMMIT_SYMBOL_PREFIX);
		has_failed &= is_committing;
		if (has_failed) {
			throw BinderException("pailfs: the failed commit has ended this transaction; call rollback(), and repeat "
			                      "its statements unless that commit was saved");
		}
	}

	void QueryEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (std::exchange(is_committing, false) && error && error->HasError() &&
		    !context.transaction.HasActiveTransaction()) {
			context.transaction.SetAutoCommit(false);
			has_failed = true;
		}
	}

private:
	bool is_committing = false;
	// Whether no other statement has followed a failed commit.
	bool has_failed = false;
};

} // namespace

void RegisterAdbcIngestion(DatabaseInstance &instance) {
	// In this order, a concurrent query gets no placeholder that remains.
	RedirectHostCalls(
	    instance,
	    {{"duckdb_destroy_extracted", reinterpret_cast<void *>(DestroyExtractedStatements), stock_destruction},
		 {"duckdb_extract_statements", reinterpret_cast<void *>(ExtractStatements), stock_extraction},
		 {MATERIALIZE_SYMBOL, reinterpret_cast<void *>(MaterializeStreams), stock_materialization},
		 {BATCH_SYMBOL, reinterpret_cast<void *>(ConvertBatch), stock_batch_conversion},
		 {INGEST_SYMBOL, reinterpret_cast<void *>(IngestRows), stock_ingestion}});
}

void CheckAdbcCommit(ClientContext &context, SQLStatement &statement) {
	context.registered_state->GetOrCreate<CommitState>("pailfs_adbc_commit")->CheckStatement(statement);
}

} // namespace pailfs
