# A stock writer's replaced macro dropped a unique index

**Found by** an independent tester (a model), [on the extension](replaced-macro-drops-index.md). On a mount, `CREATE OR REPLACE MACRO` still dropped the index, with no error.

**Cause.** DuckDB's, for a loaded index below format v2.0.0 ([reproduction](../duckdb-faults/replaced_macro_drops_index.py)).

**Fix.** The WAL shows it: the index's drop directly precedes the macro's drop and creation. In those formats, the mount refuses that commit unless it
also creates an index. The catalog cannot show it, since the new macro can equal the old one.

**Failed attempt.** A tester (a model) showed that the first version missed `CREATE OR REPLACE TYPE`. The rule now covers types.

**Cost.** An intended `DROP INDEX` directly before such a statement needs its own commit.

**Still open.** A transaction that also creates any index or constraint, and a commit by checkpoint, which equals `DROP INDEX`.

**Tests.** `test_replaced_type_that_drops_its_index_is_refused` and
`test_replaced_macro_that_drops_its_index_is_refused` in `tests/reports/test_mount_verification.py`;
`test_macro_replaced_by_a_checkpoint_keeps_its_index` in `tests/known_issues/test_stock_duckdb.py`.
