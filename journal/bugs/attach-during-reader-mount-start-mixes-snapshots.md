# An `ATTACH` during the start of a reader mount mixed two snapshots

**Found by** an independent tester (a model), on the mount. A client that retried its `ATTACH` while the mount started got the header of one snapshot, and the
blocks and WAL of a later one. It missed commits, with no error.

**Cause.** DuckDB could not resolve `latest` in the empty mountpoint, and kept that path. It reads the header through one open, and reuses it after another.

**Fix.** In its first 5 minutes, a default reader mount has the writer's check of a reused header. If that differs from the open file's, the `ATTACH` fails with
`EBUSY`, and the next one resolves the link.

**Failed attempt.** That left the time between the catalog's load and the WAL's open. The mount refused only the first lookup of another snapshot's WAL, and a
tester (a model) showed that DuckDB 2.0.1 ignores that error, in `realpath`. In those 5 minutes, the refusal now lasts until the thread has looked for its own WAL,
and opened any. Another tester (a model) found that the second version omitted a snapshot that shows no WAL, whose client replayed a later one.

**Third fix.** If its snapshot showed no WAL, `latest` could move between such a client's `realpath` and its `open`. After an open through the link, the refusal now
lasts until the handle's release. Outside the PID namespace, where nothing was checked, two opens through the link with a header's prefetch
[make the WAL's lookup fail](duckdb-1-4-reader-never-advances.md).

**Cost.** In those 5 minutes, each `ATTACH` reads the header once more; not measured.

**Still open.** Outside the namespace, all threads have the id 0. Another client's concurrent requests can hide the pattern, and `TYPE duckdb` makes only one open.

**Tests.** `test_reader_cannot_reuse_the_header_of_another_checkpoint` in `tests/reports/test_mount_sharing.py`,
`test_open_through_an_unresolved_link_never_mixes_snapshots`, and `test_attach_that_precedes_its_mount_finds_no_later_wal` in `tests/reports/test_mount_releases.py`.

`test_attach_outside_the_pid_namespace_finds_no_later_wal` is the expected failure.
