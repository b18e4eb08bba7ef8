# An attach that could not work fenced the live writer

**Finder:** an independent tester (a model).

**Symptom:** three attaches fenced the writer, and then failed, or could not commit: one with an invalid `pailfs_max_wal_size` in the
connection's configuration, one with a `database` of 256 bytes, and one whose alias changed the meaning of an index.

**Causes:** DuckDB does not validate a setting that precedes the extension's load. Only the daemon checked a file name. The trial open is
read-only, and so skipped the index, as a reader does.

**Fix:** all three are checked before the fence. A new database's name has at most 240 bytes, so that the names of its WALs fit too.

**Test:** the tests `..._fences_no_one` in `tests/extension/test_attach_statements.py`.
