# Recovering a WAL before a mount's client sees it

## Problem

Stock DuckDB's replay has faults ([reproductions](duckdb-faults/)), and the next checkpoint makes them
permanent. The earlier guard ([duckdb-versions.md](duckdb-versions.md)) refused releases before 2.0.1,
which it recognized through `/proc` and by `fsync` against `fdatasync`. It let 2.0.1 through, which
loses an `UPDATE` of a NULL string. It also refused a correct 2.0.1 from the Rust crate, and any client
in another container.

## Options

| Option | Result |
|---|---|
| Refuse every writer that meets a WAL | Safe, but every program needs an operator after every crash |
| Recover when the mount starts | Misses a client that crashes while the mount stays up, and files that are copied in |
| Link DuckDB into the daemon | 50 CPU-minutes for each build, and a fault of DuckDB would end the mount |
| Recover at the open of the WAL, or of the database for writing | Would lose data: see below |
| **Recover at the first open of the database, in a child process** | Chosen |

Only the last was built. The child is the Python interpreter of pailfs's environment, with the pinned
DuckDB. The extension attaches to the mount's own writer over a private socket, so it fences no one and
never touches FUSE. It is the same recovery as that of `ATTACH 'pailfs:...?writer'`, including the trial
on a snapshot, which checks that DuckDB has replayed every byte.

## What the first design missed

The plan was to recover only at an open for writing, so that `cp` changes nothing. But DuckDB 2.0 reads
all three headers through a read-only descriptor (`MagicBytes::CheckMagicBytes`), closes it, and uses
those bytes after its real open. It would load the old checkpoint and find no WAL. So a read-only open
recovers too.

The same prefetch leaves a race: a thread reads the header while another client is alive, that client
dies, and a recovery runs before the thread's second open. The mount therefore remembers each thread's
read-only open that left a WAL in place. That thread's open for writing starts no recovery, and fails
with `EBUSY` if another one has changed the header. At first any attempt counted, so recoveries that
failed quickly made plain reads fail.

The kernel keeps the file locks, so the mount cannot tell a live client from `cat`. No recovery runs
while any handle is open, and the open succeeds, so that a second client still gets DuckDB's own lock
error. The refusal comes later, at the open of the WAL, which only the holder of the lock reaches.

The trial's reader lease replaced the writer's own in the status, until a writer's lease took precedence.

## Cost

From the start of a new writer mount to its first commit, with 1 million rows, two indexes, a WAL of
0.8 MB and a cold cache. The emulator had 50-150 ms of latency, and the machine a load of 120 on 32 cores.
Runs alternated.

| Build | Runs | Of which the recovery |
|---|---|---|
| Stock replay | 1.54, 1.60, 1.55 s | |
| Recovery | 3.79, 3.16, 3.08 s | 2.36, 2.10, 2.27 s |

The recovery adds a lease, Python's start, a second replay and a checkpoint with its syncs. A database
without a WAL pays nothing. An open of a database that another client has open with a WAL waits 1 s,
because the kernel reports a dead client's closes late.

## Evidence and limits

Of the first 26 cases of `tests/reports/test_mount_recovery.py`, 25 fail on the build before this change.
The other one checks a file that is no database.

A volatile `ALTER TABLE` cannot be recovered, since its values were never written, and neither can one
that depends on a session's time zone, unless `PAILFS_RECOVERY_SQL` supplies it. A refusal would have no
remedy, so the mount recovers with new values, and the manual asks for a `CHECKPOINT`.
