# A result that had had no fetch was cancelled, however small

**Found by** an independent tester (a model), on the Python package.

**Symptom.** A writer's `close()` cancelled an unread Arrow stream, which was a regression of
[an earlier fix](arrow-stream-outlived-its-connection.md). A schema change cancelled an unfetched result of one row.

**Cause.** Such a query waits for its client's choice between streaming and materializing, so it could not finish into a buffer.
With two threads, a `DETACH` on the pool's only thread also left no thread for any stream: 13 of 50 closes waited 3 s, and cancelled.

**Fix.** The extension chooses streaming, and keeps the connection's lock until the query has finished or failed. A client that
then materializes gets the buffered rows. With at most two threads, a `DETACH` runs the queries itself. It also interrupts
a query that is still running after 5 s, which had kept the closed writer active.

**What remains.** A result above an eighth of `memory_limit` or 1 GiB, or one that needs over 3 s, is cancelled with an error.
Spilling was designed, but not built. DuckDB's Arrow batches have no spillable form, and the time limit would remain: without one,
an abandoned scan of the database would delay a commit or a close until it had been copied. Keeping the daemon for a stream, as the
last release did, keeps a closed writer active.

**Cost.** A close or a commit waits up to 3 s for such results, and so does their first fetch. A close beside an oversized stream took
0.1 to 0.4 s with a limit of 125 MB. With at most two threads, a stream's blocked read also blocks the close.

**Tests.** `tests/extension/test_arrow_streams.py`, and `test_migration_keeps_results_that_have_had_no_fetch` in
`tests/extension/test_idle_results.py`. `tests/known_issues/test_statements.py` shows what remains.
