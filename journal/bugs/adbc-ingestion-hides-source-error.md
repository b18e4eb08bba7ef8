# `adbc_ingest` returns after its source has failed

**Finder:** an independent tester (a model). A local file does the same.

**Symptom:** an Arrow stream raised an error after its first batch. The ingestion returned normally, with only that batch stored.

**Cause:** `duckdb_adbc::Ingest` ignores the result of the stream's `get_next`, and takes the empty array for its end.

**Wrong guess:** no fix seemed possible, because DuckDB passes neither the stream nor its error to any hook.

**Fix:** [the redirected](adbc-ingested-parameters.md) `Ingest` gets a stream that records the error. The ingestion reports it, and
aborts an open transaction.

**Cost:** that of the redirection. With autocommit, the earlier rows are saved, as the error says. A transaction of our own would block
schema changes for as long as a slow stream runs.

**`executemany`** ignored the error of an Arrow stream of parameters too. That loop is inside `StatementExecuteQuery`, whose address the
driver manager has copied before the extension loads, so its result seemed out of reach. But the loop reports an error of
`duckdb_data_chunk_from_arrow`. The bound stream is now wrapped, and turns its error into a batch whose redirected conversion fails.

**Tests:** `test_error_of_an_ingested_stream_is_reported_and_aborts_the_transaction`, and
`test_error_of_a_stream_of_parameters_is_reported_and_aborts_the_transaction`.
