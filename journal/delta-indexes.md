# Delta indexes on readers

## Problem

A replay inserted its keys into the checkpointed ART. DuckDB copies each buffer that it touches into memory that it
cannot evict, and random keys touch all of them, in each replica. With 5 million UUID keys a reader took 1.1 GiB. With a
secondary index on 5 million rows and `memory_limit=200MB`, every request failed. A `DELETE` read the keys of its rows
one by one. A preload with 64 threads hid some of the waiting, and none of the memory.

## Decision

- The checkpointed ART becomes its entry's `deleted_rows_in_use`, which an index scan also reads. An empty ART takes the
  replayed keys, accepts duplicates and ignores deletes: the fetch omits invisible rows anyway.
- A commit with deletes appends first, and then hides the table's indexes. One with a schema change cannot, since a
  `DROP INDEX` needs the list. It still reads the deleted rows' keys, but no index.
- The stored ART is built at the first scan that filters its column. Until then the delta has another index type, so a
  scan that misses the hook (`disabled_optimizers='extension'`) reads the table, and stays correct.
- A lookup unloads all stored buffers of the instance once index memory has grown by an eighth of `memory_limit`.
- An index of 8,192 buffers or more is never built if its key ascends through 32 sampled row groups.
- The writer, its recovery and its trial opens keep real indexes: a trial must fail where the recovery would.

A later change [defers the keys of an unused index](row-replay.md), and abandons a delta that outgrows `memory_limit`.

## Options not taken (reasoned, not built)

- **Only the lazy build,** with no test of the key's order. A dashboard that filters the key would pay for the whole
  build after each checkpoint, in a request.
- **Building if the filter matches many row groups.** A top-N filter or a wide range matches most of them, and the
  index serves neither.
- **Building single buffers on demand.** It needs a second implementation of the ART's search, ahead of DuckDB's.
- **Unloading by destroying the stored ART.** It needs fewer private members, but a concurrent lookup would find no
  index between the hook and its scan, and would read the whole table.
- **Unloading at a transaction's start,** as the prototype did. One long transaction of lookups would grow without a bound.

## Measurements

On 32 shared cores, at a load average of 45 to 110, so only memory and CPU time are comparable.

`scripts/benchmark uuid-ingest --scale 0.1 --time-scale 0.2 --no-peers`: 5 million rows, 50-150 ms, one run each.

| | `2460cd4` | Delta indexes |
|---|---|---|
| Reader's peak RSS, MiB | 1,112-1,151 | 173-187 |
| Staleness p99, ms | 549-880 | 351-360 |
| Request p50; p99, ms | 15; 48-54 | 20; 589-635 |
| The readers' daemon downloads, MB | 282 | 278 |

**The requests' tail is the cost.** The likely cause is that a lookup just after a checkpoint waits for index blocks that the replay
used to wait for. The daemon's hints still download them.

40 million ordered keys in 16 KiB blocks, commits of 2,000 rows, no latency, against the preceding commit:

| | Before | After |
|---|---|---|
| Reader CPU for a commit, ms | 13.0 | 8.4 |
| For a checkpoint and three commits, ms | 132-205 | 57-135 |
| First lookup after a checkpoint, ms | 33-35 | 95-129 |
| Another key; a repeated key, median ms | 17; 5.8 | 30; 13.7 |
| Peak RSS after 58 lookups, MiB | 123 | 222 |

Here a lookup scans a row group, instead of fetching one row.

With 2,000 tables, a one-row commit and a query cost a reader 12.6-13.0 ms of CPU, and now 5.6 ms. That is the sum of two
changes: a replay assigns oids only after a schema change, and no longer lists every table's index buffers.

## Still unbounded

The buffers that one query loads, and, from its first lookup, the WAL image of an index that was created since the checkpoint.
