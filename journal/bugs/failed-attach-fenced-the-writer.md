# An `ATTACH` that failed had already fenced the writer

**Found by** an independent tester (a model), on the extension.

**Symptom.** With `main_database=true`, and a database of the file's name in the instance, the `ATTACH` failed and the live
writer was fenced. Reading the code showed a second route: a name that another connection had detached, but that the
attaching transaction still used. Trying options showed a third: an invalid `BLOCK_SIZE`, `ROW_GROUP_SIZE`, `IO_MODE` or
`COMPRESS` for a new database, which has no trial open.

**Cause.** The name was checked before the file was known, and DuckDB checks it only after the fence.

**Fix.** The checks that precede a fence call back with the file's name. A standby repeats them before its takeover.
`CheckStorageOptions` repeats DuckDB's checks of those options.

**Cost.** None.

**Tests.** `test_refused_attach_fences_no_one` and `test_name_that_the_transaction_still_uses_fences_no_one` in
`tests/extension/test_attach_statements.py`.
