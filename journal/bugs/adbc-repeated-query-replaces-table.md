# A repeated ADBC query replaced a table, and a data frame was refused

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptoms:** the parameters of a repeated query replaced an ingested table if that query was blank, or had failed before an
`adbc_ingest` raised `TypeError`. After a query with parameters, a pandas frame with default column names was refused. Both were
regressions of [the correction in the driver](adbc-ingested-parameters.md). The author (a model) also found that a repeated blank query
without parameters ingested the exhausted stream again.

**Cause:** the refusal needed a prepared query with parameters, and otherwise only a column `0`. The driver rejects a blank query before
any redirected call, so the target and the stream stay.

**Fix:** data with a first column `0` and no schema metadata is refused if it was bound as one batch, as Python's parameters are, or if
the statement has such a query. pandas adds metadata. A stream is ingested only once. No attempt failed.

**Cost:** a record batch with a first column `0` and no metadata must be ingested as a table or stream, also on a new cursor. A pandas
frame as the parameters of a repeated query now belongs to the open case of Arrow parameters. By the source, a client with polars and no
pyarrow binds a stream, so only its prepared queries are protected.

**Tests:** `test_repetition_of_a_failed_query_ingests_nothing`, `test_data_frame_with_numbered_columns_is_ingested_after_a_query`.
