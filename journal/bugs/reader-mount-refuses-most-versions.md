# A reader mount refused many versions, and misread others

**Found by** independent testers (models), on the mount. Beside a live writer, over 40% of the opens were refused. Of the WALs that were
accepted, DuckDB 1.5 silently ignored everything after an `ADD UNIQUE` of 2.0.1, and no release replayed the drop of a table that owns a sequence.

**Cause.** The client replayed the WAL itself, so the mount could only refuse one, by a list that was incomplete.

**Fix.** `recovered_snapshots.rs` checkpoints such a WAL with the extension, on a local overlay of the snapshot, and shows that database
without a WAL. Since that no longer refuses anything, the list grew: every `ALTER`, new index and dropped sequence, and every update to
an interval or a floating-point zero. If DuckDB rejects the files, the stored ones are shown, and the replay is refused as before.

A tester (a model) broke the first version in three ways. It remembered a recovery that an outage had failed, so that version was refused for good;
now the lookup fails and decides nothing. It applied every update of a float, which rewrote whole columns. And its overlay needed the
cache's disk; now the first 64 MiB of changes stay in memory, and so does the rest if that disk fails.

Two designs were not built. A view for only DuckDB's descriptors would have kept the stored files for `cp`, but only the size of
the first read tells the two apart. Applying every WAL would be simpler, but a plain insert would then cost each reader mount a checkpoint.

**Cost.** The first lookup of the database in such a version waits for a replay and a checkpoint, whose blocks take memory or space in the cache
directory, outside their limits, until the version is released. That was not measured on a large database. `ls` and `cp` see the
checkpointed file, whose bytes can differ between two mounts.

**Tests.** `test_reader_mount_applies_a_wal_that_stock_duckdb_cannot_replay` in `tests/reports/test_mount_replays.py`, and
`tests/faults/test_default_mounts.py`, which no longer exempts any refusal.
