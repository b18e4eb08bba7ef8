# An export left stock DuckDB a WAL to replay

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** `export` to a directory exited with 0. In stock DuckDB, the backup lacked a committed `UPDATE` of a NULL string, or
failed to open if the version was from inside a checkpoint. An export to one file failed if the WAL had only a checkpoint's marker.

**Cause.** A directory export copied the WALs, whose replay needs the extension's workarounds. For one file, DuckDB truncates a WAL
that has only a marker and leaves the empty file, which the export took for a failed checkpoint.

**Fix.** Every export applies the WAL of every database through the extension, and omits a WAL that has no commit. If it cannot, it
fails and writes nothing. `--keep-wal` copies the bytes, for `import`.

**Rejected.** Applying only the WALs in which `WalInspector` finds a hazard: its list has been incomplete each time it was tested,
and the extension also applies updates that stock DuckDB skips as equal, which no inspection of the WAL alone can find.

**Cost.** A directory export of a database with a WAL needs Python, an encrypted database's key, and twice the disk space. It writes
the database to the local disk three times instead of once; the time is unmeasured.

**Test.** `tests/e2e/test_exported_wals.py`.
