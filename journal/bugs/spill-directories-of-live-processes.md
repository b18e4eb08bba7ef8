# An open deleted the spill files of live processes

**Found by** an independent tester (a model), on the Python package.

**Symptoms.** Any `open_reader` or `open_writer` deleted the spill files of the user's other processes, which failed their
queries and could end the writer. After the cache directory was deleted, no query could spill. With
`duckdb.connect("pailfs:...")`, spill files were readable by other users, and a read-only home failed every spill.

**Cause.** Python kept only a weak finalizer of its locked directory, so the lock ended as soon as the instance was open. DuckDB
created the directory again, unlocked, and the next open took it for a dead process's. The extension had a second
implementation, which left the creation to DuckDB: once, with mode 0755, and without a fallback.

**Fix.** One implementation, `pailfs_duckdb::SpillDirectory`. The instance's file system owns it, so it lives as long as the
instance. It creates and locks the directory before each new spill file. Python reaches it through
`pailfs_set_spill_directory`, before `prepare_instance` can spill. The names, `pailfs-spill-ID.tmp`, are ones that earlier
releases neither use nor remove.

**Cost.** Two `stat` calls for each new spill file; unmeasured. Directories that killed processes of earlier releases left,
`duckdb-spill*`, are no longer removed. A query still fails if the cache is deleted while it has spilled a buffer of more than
one block, since DuckDB reopens that file by its name.

**Tests.** `tests/extension/test_spill_directories.py`.
