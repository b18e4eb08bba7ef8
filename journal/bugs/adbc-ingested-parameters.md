# An ADBC query replaced the table that its cursor had ingested

**Found by** an independent tester (a model), on the ADBC driver.

**Symptom.** After `adbc_ingest(mode="replace")`, the same cursor's `INSERT` with parameters returned, but its table stayed empty,
and the parameters replaced the ingested table. A `SELECT` with parameters did the same, and the append modes added the parameters
as a row. A local file behaves equally.

**Cause.** DuckDB's `StatementSetSqlQuery` keeps the statement's ingestion target, so the next execution with bound data ingests it.

**First design, since replaced.** The extension refuses that ingestion, and the error says to use a new cursor. It identifies an ingestion by the call
stack, since other clients' appenders send the same SQL. It refuses one into a table that the connection has ingested before, if
either holds:

- A statement with as many parameters as the data has columns was prepared after that table's first ingestion, and either was never
  executed, or failed, and was the last to be prepared with that parameter count.
- The data has a column named `0`, as Python's parameters do, and the table's first ingestion had none.

**Faults of the first fix,** which an independent tester (a model) found. It ignored when a statement was prepared, so it could accept
an ingestion's `CREATE OR REPLACE`, refuse its append, and leave the table empty. It also missed an append of no rows, which sends
no statement; the writer's catalog now reports that lookup, also if it fails. A second tester found that any other cursor's query
made it forget a failed one. A parser hook now reports a syntax error, and a first append outside the volume is refused directly after
an unexecuted statement, because an empty one can have preceded it.

**Not chosen.** Running the query instead: the driver's statement object cannot be reached from an extension, and the driver returns
no result for an ingestion. An entry point of our own would leave the documented `duckdb_adbc_init` unprotected.

**Cost.** The query fails instead of running. An intended ingestion that matches the rule is refused too, for example beside an
open cursor whose `executemany` had no rows. Each `CREATE TABLE` and appender flush reads its call stack; unmeasured.

**What remained.** After an append, the repetition of a failed query sends DuckDB the same calls as an intended append. It is undetected
if the tokenizer has failed, as for an unterminated string, which no hook sees. It is also undetected once a query with as many
parameters has been prepared, since a corrected query must not prevent the connection's later ingestions.

**Undone.** A failed query also refuses the ingestions of later cursors. `5a4f156` counted an earlier failure only against an append of one
row. An independent tester (a model) then showed a repeated `INSERT` whose parameter replaced the ingested table, so the refusal is back.

**Fix.** The driver's statement can be reached after all: DuckDB's library calls its own exported functions through its global offset
table, and `common/host_calls.cpp` redirects some entries. `StatementSetSqlQuery` now clears the target, so the query runs, and the
inference is gone, except for [one refusal](adbc-repeated-query-replaces-table.md). Clearing the target after each ingestion was rejected: a client that sets it once and binds
twice would lose the second batch.

**Its cost.** The redirection affects every database of the process, and depends on a layout that no header declares. A library that is
linked with `-Bsymbolic` has no such entries, and needs [another redirection](adbc-guards-miss-direct-calls.md).

**After a rejected ingestion.** An `adbc_ingest` that raises before it binds its data has set a target, and Python's cursor does not set a
repeated query again. The driver then gets exactly the calls of an ingestion. Python's own parameters are refused by their column name `0`.
Other data is refused if the statement's query has already run with Arrow parameters, and the data could be its parameters: it has as many
columns, and its first batch has one row, as the driver requires. An intended ingestion of that shape then needs a new cursor.

**Open.** Arrow parameters are still ingested if that query has never run with any. Refusing those would also refuse
`execute("DELETE ... ?", [day])` followed by the ingestion of one row, which sends the same calls.

**Tests.** `tests/clients/test_adbc.py`, whose tests of a refusal now check that the query runs and the ingested table stays.

`tests/known_issues/test_adbc.py` has the expected failure of the open case.
