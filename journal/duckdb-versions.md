# Which DuckDB versions to support

The guard described here was replaced by a [recovery](mount-recovery.md).

## Problem

DuckDB 1.5 is widely installed, and two public reports describe faults in its WAL replay. A local
database rarely has a pending WAL when it is opened. With pailfs that is the normal case: every
takeover inherits one, and almost every reader snapshot has one.

## What was reproduced

All on 1.5.6, first on a local directory and then on mounts, with the same result. None on 2.0.1, in
either its default format or the legacy one.

**Lost index entries.** A table with a primary key and one `CREATE INDEX` index, rows in the WAL, a
crash, then a read-write open that runs one statement and closes:

| Statement before the close | Lookup through the index |
|---|---|
| `SELECT 1`, or `SELECT count(*)` on the table | **misses the rows** |
| A commit to another table, with or without an automatic checkpoint | **misses the rows** |
| `CHECKPOINT` | correct |
| A filtered scan, `DELETE ... WHERE false` or an empty `INSERT` on the table | correct |
| `PRAGMA disable_checkpoint_on_shutdown` | correct; the WAL stays |

The result is the same for plain and unique indexes, and for both storage formats. Primary keys and
read-only opens are unaffected. The damage is stored: 2.0.1 then also misses the row, and accepts a
duplicate in the unique index. Dropping and creating the index repairs it.

I expected every checkpoint to drop the entries, so that the remedy would have to touch each table
first. An explicit `CHECKPOINT` does not. I then concluded that only the checkpoint at shutdown does,
which was also wrong: an automatic one drops them too. The pragma is therefore no remedy, and an explicit
`CHECKPOINT` before any other statement is.

**Read-only open.** It fails with `Bad file descriptor` while the WAL holds `CREATE INDEX` or
`ADD PRIMARY KEY`. 17 other kinds of DDL are fine.
This is an error and not a wrong result, but it lasts until the next checkpoint, which has no bound.

**Legacy format.** A checkpointed file with its old WAL gives duplicate rows on a local directory. On a
mount I stopped the writer before each manifest PUT of small, bulk and checkpointing commits, and found
no such pair with either version. pailfs does not trigger this fault.

**Abort on a failed commit.** Not known before. The end-to-end tests lost three pytest workers to
`terminate called after throwing an instance of 'duckdb::IOException'`. 1.5.6 undoes a failed commit
with `ftruncate`, which a fenced or dead mount also fails. Local control, with
`strace -e inject=fsync,fdatasync:error=EIO:when=2+ -e inject=ftruncate:error=EIO` on the WAL: 1.5.6
aborts, and 2.0.1 raises an exception. Earlier fault injection had failed one call at a time, and
missed it. A failed mount could report success for that truncation, but it keeps one rule: every change
fails with `EIO`.

## The end-to-end tests on 1.5.6

Two runs on the emulator, before the refusal existed:

| Commit | Passed | Failed |
|---|---|---|
| 3d6c64f | 83 of 88 | 3 aborts on a failed commit; 1 segmentation fault in a forked child that exits normally; 1 child that exited early in the process pause test, which passed twice afterwards and is unexplained |
| 1230f83 | 111 of 122 | The same 3 aborts and segmentation fault; 4 tests of `read_ahead_depth`; 3 caused by running from a copy of the tests |

By 1230f83 the package set `async_threads` and `read_ahead_depth`, which 1.5 lacks, so the second run used
a copy without them. Unmodified, it failed in most tests. No failure was a wrong query result: none of
these tests follows a takeover with an idle open.

## Options

| Option | Result |
|---|---|
| Support 1.5 in the Python package: checkpoint after each open, and after index DDL | The first is one line. The second needs to inspect every statement, and readers still fail between the commit and the checkpoint. Nothing in the client prevents the abort or the crash after a fork |
| Refuse it in the Python package | **Chosen.** The dependency already says `>=2.0.1`, but a later `pip install duckdb==1.5.6` only prints a warning. The check runs before the mount starts, so a wrong environment cannot fence a running writer |
| Refuse old storage formats in the mount | Rejected: it would also refuse imported databases under 2.0, where they are safe, and DuckLake catalogs under 1.5 |
| Detect 1.5 in the mount, from `fsync` in place of `fdatasync` | Rejected at first: other programs call `fsync`, and the difference is an accident of two releases. Adopted later, for a narrower case: see below |

A database that 2.0 created is safe from SQL clients too, since 1.5 refuses its format. What remained was
a 1.5 SQL writer on an older file, for which a warning in the manual was the only protection.

## A guard in the mount

### The exact trigger

On a local directory: a crash with rows in the WAL, a read-write open, one step, then an index lookup
with 2.0.1.

| Release | Checkpoint at close | Automatic checkpoint | `CHECKPOINT` | Read-only open |
|---|---|---|---|---|
| 1.3.2 | correct | correct | correct | correct |
| 1.4.0 | **misses rows** | **misses rows** | **misses rows** | correct |
| 1.5.6 | **misses rows** | **misses rows** | correct | correct, or an error |
| 2.0.0, either format | correct | **misses rows** | correct | correct |
| 2.0.1 | correct | correct | correct | correct |

I had assumed that 2.0.0 was safe, and that the old storage format was a condition. Neither is true.
Inserts, bulk inserts and updates of the key all trigger it, whether the index is in the checkpoint or
was created in the WAL. Primary keys, `ADD PRIMARY KEY`, `UNIQUE` constraints and foreign keys never did,
on 1.4.5, 1.5.6 or 2.0.0.

### Signals

| Signal | Result |
|---|---|
| A version in the WAL or the headers | None. The main header names the release that created the file |
| The reads of an open: 1.x reads 4 bytes at offset 8 | 2.0.1 does the same for `ATTACH ... (TYPE duckdb)`, and would be refused |
| The damage itself: an index whose blocks a checkpoint leaves unchanged | Not built. It needs a full parser of the catalog and the WAL, fails on encrypted files, and would refuse a correct checkpoint after an insert of NULL keys |
| `fsync` in place of `fdatasync` | **Chosen for 1.x.** 2.0 calls `fdatasync` even with `fsync_mode='FULL'`. It counts only on a handle for writing, after the thread that opened the database has read its WAL, which excludes other programs |
| The source id in the client's executable or DuckDB library, through `/proc` | **Chosen for 2.0.0**, whose requests equal those of 2.0.1. It is searched once for each recovery. See [below](#a-client-that-the-mount-cannot-see) for a client in another PID namespace |

To keep databases without such an index working, as DuckLake catalogs are, the guard searches the
catalog's chain of slots and the replayed WAL for the 9 bytes that start an index entry. An unreadable
catalog counts as having one.

### Where to refuse

The first design (commit "Refuse the header write of a checkpoint that can lose index entries") failed
only the header write. Commits to the WAL kept working, the mount stayed healthy, and 1.5 could recover
alone with `DROP INDEX`. It passed on 1.5.0, 1.5.6 and 2.0.0. On 1.4.0 and 1.4.5 it **made the database
unreadable**: each refused checkpoint had already synced its marker to the WAL, and DuckDB then fails
with `WAL cannot contain more than one checkpoint marker`.

So the marker must never be published. It is written before the sync that identifies 1.x, and the mount
cannot truncate a file whose size the kernel has cached. The guard therefore fails the writer at the
first sync after the replay. That also refuses the safe explicit `CHECKPOINT` of 1.5, whose requests do not
prove that it is safe, and it reports the fault at the first write and not hours later.

On mounts, with 1.4.0, 1.4.5, 1.5.0, 1.5.6, 2.0.0 and 2.0.1, four takeovers in a row (idle, automatic
checkpoint, `CHECKPOINT`, bulk insert) left every lookup correct. With an index in the checkpoint or in
the WAL, all releases but 2.0.1 were refused; without one, none. The statically linked 2.0.0 command line
was recognized too.

### A client that the mount cannot see

The first version accepted a 2.0 client whose files it could not read in `/proc`, since a refusal also
stops 2.0.1 in every sidecar. That left the fault open in a documented deployment, with default settings:
2.0.0 behind a mount in its own PID namespace lost the index entry. The same held for a library that an
upgrade had replaced on disk while the process ran.

An unknown release is now refused. That costs a sidecar's owner one line, `shareProcessNamespace` or
`--allow-unidentified-duckdb`, and one who omits it learns so at a recovery, which is a bad time. Refusing
the first open would tell them earlier, but would also refuse `cp` and databases without an index.

A review found two more cases. The documented systemd unit runs as its own user, and cannot read a client's
`/proc` entry either, so its recipe has the option. And only libraries with `duckdb` in their path were searched,
which misses one that links DuckDB statically; all are searched now. A test loads 2.0.0 from `libanalytics.so`.

### A client that never syncs

`fsync_mode='NONE'` was unchecked at first. I had taken the close for the only request left to check, and
it also comes from an exiting process, whose mappings are already gone: a killed 2.0.1 client would fail the mount.

2.0.0 and 2.0.1 have the setting; 1.4.0, 1.4.5, 1.5.0 and 1.5.6 do not. With 2.0.0 the loss reproduced
on a mount in 3 of 3 cases: an automatic checkpoint after a small commit or a bulk insert, published by a sync
of an unrelated file, and one published by DuckDB itself after `SET fsync_mode = 'STANDARD'`. That sync was
checked, and passed: the checkpoint had unlinked the WAL, which looks like a WAL that was never replayed.

| Option | Result |
|---|---|
| Identify the client at the replaying open, and refuse each publication | Not built. The verdict must outlive the handle, and close, directory sync and unmount each need a check |
| Refuse the replaying open | Not built. The mount does not know yet whether DuckDB will discard the WAL, and a client that only reads is harmless |
| Refuse the first write to the database or its WAL | **Chosen.** Nothing is written, so no publication needs a check and no marker exists |

The kernel does not let a thread exit while the mount holds its write request, even after `SIGKILL`, so
`/proc` shows its mappings, as at a sync. I killed 200 clients of 2.0.1 within 30 ms of their first statement,
174 of them while they waited in a FUSE request, and none failed the mount.

The search still runs once for each recovery: concurrent first writes
share it, and the first sync reuses it. 1.x is still refused at its first sync, the only request that identifies it.
