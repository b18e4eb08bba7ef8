# A DuckDB 1.x reader of a mount ignored commits

**Found by** independent testers (models), on reader mounts. None of the first three cases gave an error.

| Reader | What it did with the WAL of DuckDB 2.0.1 |
|---|---|
| 1.4 | It never opened `.wal.checkpoint`, which has the commits that overlap a checkpoint |
| 1.3 | It ignored the whole WAL of storage version v1.3.0 |
| 1.3 | It stopped at a view with a field that it does not know |
| 1.4 | It failed with an internal error on an insert after a large row group |

**Cause.** The mount applied a WAL only if it had a listed hazard, and a list of each release's faults is never complete.

**Fix.** The database's header now decides. If DuckDB 1.x can open that format, a reader mount
[applies every WAL that has a commit](reader-mount-refuses-most-versions.md). If it cannot, for example without Python, it shows the stored
files, and refuses the WAL to a thread that has read the four magic bytes by themselves. Every 1.x release does that, and 2.0 only with `TYPE duckdb`,
so a plain 2.0 client works as before. A writer mount whose recovery has failed refuses in the same way.

Applying the WAL only for a 1.x client was not built: the first lookup fixes a snapshot's files and their sizes, and it precedes the read that shows the release.
A wrong guess was that the main header's version tells the format. It stays 65 after an upgrade from v1.2.0 to v2.0.0, so the check reads the newer database header.

**Cost.** Every client of such a database waits for one local recovery for each version, which in an outage can need blocks that are not cached. After a commit of 100 rows
to a table of 3 million, an `ATTACH` and a count took 0.11 to 0.16 s instead of 0.04 to 0.06 s, and 0.53 s with the start of the recovery's process (7 alternating runs on each of 2 tables,
on a loaded machine, with the emulator). Storage version v2.0.0 pays one read of the header.

**What remains.** DuckDB 1.1.3, 1.2.2, 1.3.2, 1.4.5 and 1.5.6 each gave the writer's answer at 30 versions of format v1.0.0, with inserts, bulk loads, updates and deletes.
With format v1.3.0, 1.4.5 and 1.5.6 did too, but 1.3.2 read strings as NULL. It does that on a local file too, for a checkpoint of 2.0.1 with `DICT_FSST` and NULLs, so no WAL is involved.

**A regression of the first fix.** A second tester found that the mount's checkpoint vacuumed deleted rows, so its clients had other `rowid`s than the writer.
It now runs beside an older snapshot, which makes DuckDB keep them. `max_vacuum_tasks = 0` would still drop the row groups that have no row left.

**Tests.** `tests/reports/test_mount_old_readers.py`.
