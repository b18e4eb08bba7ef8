#include "patches/adbc_ingestion.hpp"

#include "common/adbc_statements.hpp"
#include "common/host_calls.hpp"
#include "common/thread_values.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "patches/adbc_scripts.hpp"
#include "patches/adbc_streams.hpp"
#include "patches/adbc_targets.hpp"

namespace pailfs {
namespace {

// The starts of the symbols of three functions in `duckdb_adbc`.
constexpr const char *COMMIT_SYMBOL_PREFIX = "_ZN11duckdb_adbc16ConnectionCommitE";
constexpr const char *SET_QUERY_SYMBOL_PREFIX = "_ZN11duckdb_adbc20StatementSetSqlQueryE";
constexpr const char *EXECUTE_SYMBOL_PREFIX = "_ZN11duckdb_adbc21StatementExecuteQueryE";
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

// `StatementSetSqlQuery` passes its statement to no function. But it releases that statement's stream between its calls
// of the next two, so the first gives a stream to each statement, and the second finds the one without.
// This is a stack, because the release of a stream can run another query.
auto &GetPreparingConnections() {
	return GetThreadValue<vector<DuckDBAdbcConnectionWrapper *>, struct PreparingConnections>();
}

void ReleasePlaceholder(ArrowArrayStream *stream) {
	stream->release = nullptr;
}

void MaterializeStreams(DuckDBAdbcConnectionWrapper *connection) {
	reinterpret_cast<decltype(&MaterializeStreams)>(stock_materialization.load())(connection);
	if (IsAddressInFunction(__builtin_return_address(0), SET_QUERY_SYMBOL_PREFIX)) {
		GetPreparingConnections().push_back(connection);
		ScanStatements(*connection, [](AdbcStatementLayout &statement) {
			if (!statement.bound_stream.release) {
				statement.bound_stream.release = ReleasePlaceholder;
			}
		});
	} else if (IsAddressInFunction(__builtin_return_address(0), EXECUTE_SYMBOL_PREFIX)) {
		ScanStatements(*connection, [](AdbcStatementLayout &statement) {
			auto &stream = statement.bound_stream;
			if (!statement.target_table && duckdb_nparams(statement.query) > 0 && stream.release &&
			    stream.release != ReleasePlaceholder && stream.get_next != read_bound_batch) {
				CheckParameterStream(stream);
			}
		});
	}
}

// After a syntax error or the failure of an earlier statement, the driver leaves no query. It would execute that
// successfully, unlike a query whose preparation has failed.
void SetFailedQuery(AdbcStatementLayout &statement) {
	auto query = make_uniq<PreparedStatementWrapper>();
	query->statement = make_uniq<PreparedStatement>(ErrorData("the query has failed"));
	statement.query = reinterpret_cast<duckdb_prepared_statement>(query.release());
}

struct PreparingStatement {
	DuckDBAdbcConnectionWrapper *connection = nullptr;
	AdbcStatementLayout *statement = nullptr;
};

// The statements that must have a query once the driver has destroyed the key.
auto &GetPreparingStatements() {
	return GetThreadValue<unordered_map<duckdb_extracted_statements, PreparingStatement>, struct PreparingStatements>();
}

idx_t ExtractStatements(duckdb_connection connection, const char *query, duckdb_extracted_statements *statements) {
	PreparingStatement current;
	auto &preparing_connections = GetPreparingConnections();
	if (!preparing_connections.empty() && IsAddressInFunction(__builtin_return_address(0), SET_QUERY_SYMBOL_PREFIX)) {
		current.connection = preparing_connections.back();
		ScanStatements(*current.connection, [&](AdbcStatementLayout &statement) {
			if (!statement.bound_stream.release) {
				current.statement = &statement;
				ClearIngestionTarget(statement);
			} else if (statement.bound_stream.release == ReleasePlaceholder) {
				ReleasePlaceholder(&statement.bound_stream);
			}
		});
		preparing_connections.pop_back();
	}
	auto statement_count =
	    reinterpret_cast<decltype(&ExtractStatements)>(stock_extraction.load())(connection, query, statements);
	if (current.statement && duckdb_extract_statements_error(*statements)) {
		SetFailedQuery(*current.statement);
	} else if (current.statement && statement_count > 1) {
		GetPreparingStatements()[*statements] = current;
	}
	if (current.statement) {
		RecordAdbcQuery(*current.connection, *current.statement,
		                CanRepeatLastStatement(reinterpret_cast<ExtractStatementsWrapper *>(*statements)->statements));
	}
	return statement_count;
}

void DestroyExtractedStatements(duckdb_extracted_statements *statements) {
	if (auto entry = GetPreparingStatements().extract(statements ? *statements : nullptr)) {
		ScanStatements(*entry.mapped().connection, [&](AdbcStatementLayout &statement) {
			if (&statement == entry.mapped().statement && !statement.query) {
				SetFailedQuery(statement);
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
// failed to bind its data has set one since. With pyarrow it binds a sequence as one batch, and with polars as a
// stream.
bool IsIngestingParameters(DuckDBAdbcConnectionWrapper &connection, AdbcStatementLayout &statement,
                           CheckedStream &rows) {
	auto parameter_count = static_cast<int64_t>(duckdb_nparams(statement.query));
	if ((parameter_count > 0 || rows.source.get_next == read_bound_batch) && HasNumberedColumns(rows.source)) {
		return true;
	}
	// The driver accepts parameters only in batches of one row.
	ArrowSchemaWrapper schema;
	return HasRunWithArrowParameters(connection, statement) &&
	       rows.source.get_schema(&rows.source, &schema.arrow_schema) == 0 &&
	       schema.arrow_schema.n_children == parameter_count && rows.PeekRowCount() == 1;
}

AdbcStatusCode IngestRows(duckdb_connection connection, optional_ptr<DuckDBAdbcConnectionWrapper> wrapper,
                          const char *catalog, const char *table, const char *schema, ArrowArrayStream *rows,
                          AdbcError *error, int mode, bool is_temporary, int64_t *row_count) {
	optional_ptr<AdbcStatementLayout> statement;
	ScanStatements(*wrapper, [&](AdbcStatementLayout &candidate) {
		statement = candidate.target_table == table ? &candidate : statement;
	});
	auto &context = GetAdbcContext(*wrapper);
	auto has_target = ResolveIngestionTarget(context, *statement, catalog, schema);
	CheckedStream stream(*rows);
	AdbcStatusCode status = ADBC_STATUS_INVALID_STATE;
	if (rows->get_next == ReadIngestedStream || IsIngestingParameters(*wrapper, *statement, stream)) {
		SetError(error,
		         StringUtil::Format("pailfs: DuckDB's ADBC driver would write the parameters of this cursor's "
		                            "query into table %s; close the cursor, and run the query on a new one. An "
		                            "intended ingestion also needs a new cursor, and its data as a table or stream, "
		                            "not as a record batch",
		                            table));
	} else if (!has_target) {
		SetError(error, "pailfs: this cursor got a schema or catalog before its last query or for its last ingestion, "
		                "so the target of this ingestion is ambiguous; pass db_schema_name and catalog_name again, or "
		                "use a new cursor");
	} else {
		auto input = stream.CreateArrowStream();
		status = reinterpret_cast<decltype(&IngestRows)>(stock_ingestion.load())(
		    connection, wrapper, catalog, table, schema, &input, error, mode, is_temporary, row_count);
	}
	if (stream.was_read) {
		statement->bound_stream.get_next = ReadIngestedStream;
	}
	if (stream.error_message.empty()) {
		return status;
	}
	stream.AbortTransaction(context);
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
	RegisterAdbcScripts(instance);
	RegisterAdbcTargets(instance);
	// In this order, a concurrent query gets no placeholder that remains.
	RedirectHostCalls(
	    instance,
	    {GetChunkConversionRedirection(),
		 {"duckdb_destroy_extracted", reinterpret_cast<void *>(DestroyExtractedStatements), &stock_destruction},
		 {"duckdb_extract_statements", reinterpret_cast<void *>(ExtractStatements), &stock_extraction},
		 {MATERIALIZE_SYMBOL, reinterpret_cast<void *>(MaterializeStreams), &stock_materialization},
		 {BATCH_SYMBOL, reinterpret_cast<void *>(ConvertBatch), &stock_batch_conversion},
		 {INGEST_SYMBOL, reinterpret_cast<void *>(IngestRows), &stock_ingestion}});
}

void CheckAdbcCommit(ClientContext &context, SQLStatement &statement) {
	context.registered_state->GetOrCreate<CommitState>("pailfs_adbc_commit")->CheckStatement(statement);
}

} // namespace pailfs
