# What changed between two versions

## Problem

`wait_for_change` needs (as did the [removed result cache](result-cache.md), with the keys of changed rows) to know which tables differ between two versions. A missing table is a stale
answer. A reader polls each second, and a checkpoint follows its commit at once, so the reader often never sees that commit in a WAL.
A commit by checkpoint is in no WAL.

## Options across a checkpoint

These were compared by reading the code, not by measurement.

| Option | Assessment |
|---|---|
| Compare row groups or block hashes | A checkpoint rewrites each table that the WAL has changed. That cannot tell a seen commit from a missed one |
| Keep the old WAL as a further file | Gives the rows of missed commits. It is visible to users, needs a further replay, and misses commits by checkpoint |
| Store table versions in the manifest | Exact for every version, and for encrypted databases. It enlarges each commit, and changes the protocol and the format |
| Store table versions in the unused end of the database header | Chosen. It is atomic with the checkpoint, costs no request, and stock DuckDB clears it. An encrypted header cannot have it |

## Design

- Each advance of a reader is one step of a log of 512 steps and 8 MiB of keys. Older steps are merged, and keep each table's last
  version. A step continues its predecessor only if the headers are equal and the WALs keep their digests, or if the new header's
  summary is from the same history. Otherwise every table counts as changed.
- A replica that is behind, or newly opened, skips the commits that the log has. Its position is a number of commits and a number of
  used row ids. A replica that does not pass the known position exactly reports every table.
- Appends are found by the tables' sizes, since a replayed bulk load leaves no undo entry.
- Keys of changed rows are fetched at the end of a replay, for at most 50 ms, and only for columns that a cache watches. An updated
  column gets no keys.
- The writer lists a commit's tables before it applies the commit, and asks the daemon for the version once for each saved group.
- The SQL function is a table function that waits on the client's thread, and a macro over it. A scalar function could block
  every thread of DuckDB's pool. So its arguments must be constants or parameters.
- A waiter sleeps on a condition variable that only a new version notifies. It wakes each 100 ms to look for an interrupt, which
  DuckDB signals by a flag only.

## What the first design got wrong

These were found by review.

| Fault | Consequence | Fix |
|---|---|---|
| The position counted only commits with undo entries | A new replica reported a known bulk load again | The number of row ids is part of the position |
| A WAL could disappear unnoticed if it had no counted commit and no full row group | A restore could undo a load without a report | It must have had no reported change |
| Only the writer's id tied a summary to its header | A program that keeps the header's end would have passed an old summary on | A hash covers DuckDB's fields |
| A summary started at its writer's open | Two short-lived writers between two polls changed every table | A writer continues its predecessor's summary |
| A wait only woke an idle reader | `timeout=0` returned `None` after a commit of any age | The wait first advances it |
| A wait ignored the log while that was a version ahead of the reader | A timeout at that moment hid an earlier change | It waits for that version |

## Checks

- `tests/extension/test_changed_tables.py` compares the reported tables with those whose content differs, in random histories with
  skipped versions, held replicas and reopened writers. `PAILFS_CHANGE_SEED_COUNT` sets the number of histories; 25 passed.
- With the macro, a new instance with the extension took 26.6 ms of CPU, against 27.7 ms in a build without this feature (medians of 25).
- The release `217cbbd` read and wrote a volume with summaries. Stock DuckDB opened its export, and two checkpoints removed both summaries.

## Limits

- A WAL has no versions. If one advance spans several, a question about one in the middle gets the tables of all.
- A commit by checkpoint has the first version in which the reader saw that checkpoint. The writer cannot store it, since an idle
  publish or a compaction can take the next number.
- A writer's versions are taken to be one history: none undoes a commit of another. A restore is a new writer. A command that
  replaces the files several times under one writer id must break that in `PendingStep::prepare`.
- A call that is nested in an expression pins a snapshot if the reader is the default database.
