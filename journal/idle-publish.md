# The idle publish, and concurrent syncs

## Problems

- Only a sync published anything, and DuckDB never syncs after it unlinks or renames a WAL. After
  `mv new.duckdb x.duckdb`, readers had the old data 75 s later, and a new reader downloaded a WAL of
  110 MiB that had been checkpointed.
- Syncs ran one at a time, each with a round trip. One whose changes an earlier one had published still
  confirmed its ownership, and could fail as fenced although the new writer saw its data.

## Options for the idle publish

Only the last was built. The others were rejected from DuckDB's source and system calls.

| Option | Outcome |
|---|---|
| Publish inside each unlink, rename and close | A round trip for every checkpoint, on the committing thread |
| A timer that calls `sync_directory` | Publishes a database as an empty file between its creation and its first sync, and throughout a `cp`. DuckDB cannot open that. It would also fail an idle writer after an outage of `--sync-timeout` |
| Leave out every open file | Loses data. A DuckDB that is killed after its header write leaves the header as a closed write. Its successor has the file open and unlinks the WAL, which would be published beside the old header. The mutation `idle-publish-omits-closed-writes-of-an-open-file` is this option |
| Wait while any file is open and empty | One log or lock file blocks all publishing |
| **Leave out only files that are open and empty; no timeout** | Chosen. Such a file keeps its published state |

The publisher polls five times a second, because the last close of a file is the drop of a reference
and has no event. A sync resets its count, so a writer that syncs at intervals below 0.8 s never has an
idle publish. A sync that arrives during one waits for the rest of that round trip: the manifest has one
chain of conditional writes. That needs a pause of about 1 s directly after a checkpoint.

Two older behaviours became visible through the timer. The close of a read-only descriptor flushed
another process's writes, so such opens now have `FOPEN_NOFLUSH` (Linux 5.16). And `sync_all_files`
closed the files one by one, so a publish could fall between them; it now closes them under one lock.

## Concurrent syncs

A sync takes a sequence number under the lock that closes its changes. A publish completes all numbers
that were taken before it started. The prototype took the number after that lock, which left a gap in
which a sync could be published and still fail. A publish that started earlier proves nothing, even if it
has the same bytes: the sync may have started after a takeover.

## Measurements

The emulator with 100 ms latency, on a loaded 32-core machine. Three alternating runs of each.

| | `69b2e59` | New |
|---|---|---|
| 16 concurrent syncs of 16 files | 1.66, 1.67, 1.67 s | 0.21, 0.21, 0.21 s |
| From an unlink to its version | none in 2 s | 1.10, 1.11, 1.11 s |
| Median of 24 one-row commits | 109, 109, 109 ms | 109, 108, 109 ms |
| Slowest of them; four came 0.2 to 1.5 s after a checkpoint | 111, 113, 118 ms | 116, 111, 122 ms |

## The simulation

The checker knew one pending sync for each writer. It now keeps every state that the writer has been in,
and each version must be one of them, in order. It detected the five new mutations by seed 65.

- The first checker required a new version for every sync with changes. A later operation can undo them,
  such as an unlink after a create, and the shared publish then rightly writes nothing.
- One more `async` wrapper around the commit overflowed a 2 MiB stack in the mutation build, which has no
  LTO. The two large futures are now boxed.

## Not solved

After `ATTACH ... (STORAGE_VERSION 'v2.0.0')` of a 1.5 database, DuckDB cannot open the version between
its header sync and its unlink of the WAL. That version is now the newest for a second instead of forever.
