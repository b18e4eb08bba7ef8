# SQL could overwrite a volume's files

**Found by** an independent tester (a model), on the extension.

**Symptom.** With logging, encryption and `IO_MODE 'MMAP'`, a warning showed the writer's internal path. A `COPY` to it
erased the database, even with `enable_external_access=false`.

**Cause.** Only the random id in the path protected the files.

**Fix.** The extension's file system refuses every call that comes through a connection's file system, except while that
thread loads a writer or a replica. `ATTACH ... (TYPE pailfs_replica)` is refused too.

**Failed attempts.** Refusing all such calls fails, because DuckDB opens the database file through the attaching connection.
Refusing `CanonicalizePath` fails, because every open for writing calls it.

**Cost.** None.

**Test.** `test_sql_cannot_use_the_internal_path` in `tests/extension/test_volume_files.py`.
