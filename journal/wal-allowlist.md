# Which commits reach the WAL, and how the others get a checkpoint

This replaces the sections "Schema changes" and "Checkpoints" of [the writer's entry](extension-writer.md).

## The problem

The writer had a list of catalog changes that replay badly, and trusted all others. Each review found more: a column comment, a
struct field, a `DELETE` beside a new unique index. In 9 of 18 such cases no one could open the volume afterwards.

## The rule

| Option | Outcome |
|---|---|
| Extend the list of unsafe changes | 67 of 91 replay cases passed, and the list was never complete |
| No catalog change in the WAL | In a prototype, `CREATE TABLE` took 0.29 s instead of 0.11 s, and `DROP TABLE` failed beside any idle read transaction |
| The WAL, with a trial replay before its sync | 10 cases still failed: a stale index replays without an error |
| **An allowlist; everything else commits by a checkpoint** | Chosen. `wal_allowlist.rs` says why each entry is safe |

The prototype allowed every change of a dependency record, since none is written to the WAL. But `ALTER SEQUENCE ... OWNED BY` changes
such records, so now only an entry's dependency on its schema is allowed. That was expected to preserve the ownership, and does not:
[a checkpoint forgets it too](duckdb-faults/checkpoint_forgets_sequence_owner.py), as on a local file.

One run of each build, on a loaded machine, with the emulator at 50-150 ms. Statements are means of 20.

| | Before | After |
|---|---|---|
| `INSERT` of one row | 1 sync, 0.12 s | 1 sync, 0.12 s |
| The same without latency, median of 300 | 9.5 ms | 9.0 ms |
| `CREATE TABLE` | 1 sync, 0.11 s | 1 sync, 0.13 s |
| `ADD COLUMN` | 1 sync, 0.12 s | 3 syncs, 0.37 s |
| dbt, 15 models, 4 threads: first and second build | 7.0 s, 8.0 s | 7.3 s, 6.3 s |
| With a changed column type | Fails after 17 s | 7.3 s |

## Getting the lock

DuckDB's checkpoint lock is kept by finished transactions until every older one has ended. A type change that had overlapped an `UPDATE`
waited for itself, and failed after 10 s. The writer now lists its running transactions, and releases the keys of finished ones. A
running one blocks if it has a key, or cannot see a committed update or drop, whose old data the checkpoint destroys. The first waiter that
finds no blocker commits all waiters, and one checkpoint saves them.

Blockers are read from the writer's own list. DuckDB's is under its transaction lock, which a commit holds during its sync, so each look
at it could cost a postponed checkpoint's caller a round trip.

## Pauses

Overlapping commits never leave a gap, so new transactions must sometimes wait. The first gate paused until nothing had ended for 2 s,
and doubled that up to 32 s: beside back-to-back reports, commits stalled for 2, 4 and 8 s. The rule is now the blockers' age, which needs
no memory of earlier pauses: pause only while each blocker is committing or young (`checkpoint_wait.rs`).

Never pausing for a query would let a steady stream of small queries beside updates grow the WAL without limit. So from twice the threshold on,
a query of under 0.25 s is waited for. Back-to-back reports leave a gap only at their own end, so an overdue checkpoint is also tried there.

## Visibility

A commit without the WAL is in memory before it is saved. The old gate relied on a pause that it could refuse, and counted a transaction before
that had its snapshot. Now a commit by checkpoint always blocks starts, and first waits for those in progress.

A wrong guess: that an older transaction's `INSERT OR IGNORE` could find the unsaved key in the index, and report success. A guard was written,
and its test showed that DuckDB raises a constraint error there. The guard was removed. That error has [its own](commit-exclusion.md) now.

## The size of a commit

DuckDB's estimate counts a whole vector for each updated row's vector, and no string's content. 400 scattered rows chose a checkpoint of 320 MB,
and 2,000 strings of 1 KB counted as 32 KB. `wal_bytes.cpp` counts rows and string lengths. Nested values are serialized into a byte counter.

## Verification

DuckDB can write a checkpoint that it cannot load ([reproduction](duckdb-faults/checkpoint_cannot_be_loaded.py)). The prototype hooked the
checkpoints that it started itself, and missed the one at close. The hook is now the write of the header, which every checkpoint has.

- The last checkpoint runs in the instance's destructor, where no connection can be created. A non-owning `shared_ptr` makes that possible again.
  A second DuckDB instance was not built: it would lack the host's extensions, and refuse catalogs that readers can open.
- A failed checkpoint invalidates its database, so a takeover that needs one could never open the volume. It now runs in a private database
  first. If it fails there, the writer opens anyway, and commits only by checkpoints until one succeeds.
