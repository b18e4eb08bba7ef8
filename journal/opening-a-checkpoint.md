# Opening a checkpoint without a tail

## The problem

On 30 machines at 8,000 requests a second, the p99 was 565 ms in the 5 s after a checkpoint, and 33 ms otherwise ([time-breakdown.md](time-breakdown.md)).
The target for that ratio is 1.5 at full size, and 1.2 on a small database.

All figures here come from four readers of `tenant_fleet` and their daemon on four cores, with the store and the writer on other cores. There are 48 million orders, and a checkpoint every 27 s.
The **narrow** database has one row group of receipts. The **wide** one has 176, which are 44 GB: the store compresses them, and DuckDB does not. Its figures omit the receipts' own requests, which read from the store.
Other work kept the machine's load average at 35 to 200, so a request's CPU time varied from 6 to 8.5 ms. A run has two to four checkpoints, and equal builds gave ratios from 1.25 to 1.95. CPU times are more reliable.

## Where the time went

CPU time above the usual, in ms for each checkpoint and machine, from `perf`. A machine at 400 requests a second has about 1,400 ms idle in each second.

| | Narrow, before | Narrow, with the warm-up | Wide, with the warm-up | Wide, final |
|---|---|---|---|---|
| Request threads and DuckDB's workers | 1,370 | 80 | 820 | 790 |
| The readers' background threads | 340 | 500 | 1,320 | 1,340 |
| The daemon | 440 | 250 | 320 | 360 |

1. **Requests rebuilt about 55 indexes and copies in each process,** and scanned their row groups until they had. Half belong to the two or three appended row groups. The others are two columns of about 14 row groups with a changed row.
2. **Closing the two old replicas took about 750 ms on the wide database.** A lookup of one receipt loads its row group's column, which has 940 segments. Each replica collects about 50,000 of them, and frees them in one call.
3. **The request threads then paid 250 to 300 ms in `malloc`.** They had allocated those segments, so their glibc arenas had to merge and sort the freed chunks, under the arena's lock.
4. **Each import of buffers visited all those block handles,** and copied them under the lock that a request needs to load a column: 24 ms a second, in a few long calls.

**The limit.** 270,000 appended rows and 14 row groups' two columns are 5.9 million values. At 1 ns each to decode them, four processes need 24 ms. They need about 280.

## Decision

- **The warm-up builds the entries.** Scans count their uses of each index and copy. Before a new checkpoint becomes current, the background thread builds the successor of each entry that is still cached and had three uses,
  which is when a scan would build it. The last stored row groups stand for the appended ones. Counts only select what to build: keys and values come from the new replica, so a wrong guess costs only time.
  The bounds are 512 builds, the last 8 appended row groups, and half of the cache.
- **The background thread gives way.** Between steps of about 1 ms it calls `sched_yield`. If that took 100 µs, another thread needed the core, and it sleeps for 15 ms. It holds no shared lock there.
  A pause is at most a hundredth of the time until a staleness limit, so its share of a core rises gradually: 2 s for a close, and 3 s for the warm-up, which still ends at 4 s. A request that waits for the new version ends the pauses.
- **A replica is destroyed one row group at a time,** with the same pauses. The requests then merge a thousand chunks at a time.
- **An import visits only the blocks that a replica has read or imported.** That takes 12 ms a second.
- The daemon gets the resident set before the warm-up, so that the pauses do not shorten its downloads.

## Each change by itself

Each cell is one run: the p99 in ms in the 5 s after a checkpoint, and otherwise. A row includes the rows above it for the same database.

| Database; requests a second | Build | p99 | Ratio | Staleness p99, s |
|---|---|---|---|---|
| Narrow; 400 | Before | 305, 65; 478, 104; 261, 45 | 4.7; 4.6; 5.8 | 0.7 to 1.0 |
| | The warm-up builds, without pauses | 170, 99 | 1.7 | 2.0 |
| | Faster builds and pauses | 71, 57; 90, 39; near saturation 939, 634 | 1.3; 2.3; 1.5 | 0.8 to 1.7 |
| Wide; 300 | The warm-up with pauses | 62, 29 | 2.1 | 1.1 |
| | Closing in steps | 39, 27 | 1.4 | 1.2 |
| Wide; 400 | Before | 520, 51 | 10.2 | 1.2 |
| | Final | 55, 44; 59, 42; 52, 36; 78, 40; 39, 26 | 1.25; 1.41; 1.43; 1.95; 1.49 | 0.9 to 1.4 |

The import's change was measured only in CPU time. The final build also has the daemon's faster lookups. Old and new runs did not alternate strictly.
One final run was checked: it violated no promise, and its 123 sampled answers were right.

`scripts/benchmark tenants`, with the readers on four cores, had almost no such tail even before. These are single runs with four checkpoints, and the last two ran at a load average of 130 to 200:

| Requests a second | Before: p99 after, otherwise; ratio | Final | Staleness p99, s: before; final | Peak RSS, MiB: before; final |
|---|---|---|---|---|
| 120 | 20, 20; 1.03 | 19, 20; 0.95 | 0.87; 0.89 | 358; 356 |
| 400 | 29, 27; 1.07 | 36, 34; 1.05 | 0.78; 0.97 | 418; 409 |

A copy's build had one loop that unpacked the index, read a random value and packed it. Separate loops over narrow residuals take 4 to 6.5 ns a row, instead of 7 to 8.5.

**Lock waits.** One minute on the wide database had 79 waits for a mutex above 20 ms before, and 3 afterwards. The longest fell from 58 to 21 ms, and the longest for a lock of glibc from 35 to 14 ms.
Waits of 100 to 235 ms, as in the fleet, did not occur here. The trace had no callers, so it is an inference that the fleet's second lock was the block manager's.

**Saturation.** With two cores for 400 requests a second, a quarter of the requests were dropped after 3 s in the queue. No answer was more than 0.8 s stale at its arrival, so under 4 s when it ran.

## Other ways to give way

On the narrow database at 330 requests a second, one run each:

| Between the steps of the warm-up | p99 after; otherwise | Ratio |
|---|---|---|
| Nothing | 91; 35 | 2.6 |
| Sleep for ten times the step, until a staleness of 2.5 s | 60; 33 | 1.8 |
| `SCHED_IDLE` for the whole warm-up | 30; 30 | 1.0 |
| Yield, and sleep if another thread ran (chosen) | 29; 32 | 0.9 |

- The fixed sleep reached its deadline, and all four processes then resumed at once.
- `SCHED_IDLE` can be preempted with a lock, starves on a saturated machine, and needs a privilege to be undone. It gained no more than the yield.
- On the wide database, pauses of 40 ms gave a ratio of 1.5. Also sleeping after uncontended steps, for 200 ms after any contention, gave 3.0.
- **Pauses within the replay of each commit** gave 1.0, 1.7, 1.1, 1.2 and 1.5, which is within the noise. They added 0.5 s of staleness on the saturated machine. The commit "Let the replay of row commits give way to requests" has them.

## Wrong guesses

- I expected DuckDB to rewrite every column of a changed row group. It rewrites only the updated ones, so half of the builds are for new rows, which no patch can avoid.
- The orders alone did not reproduce the fleet. Its background threads took 1.1 s, and mine 0.3, until the receipts had many row groups.
- I expected new entries to be evicted from a full cache before their first use. The warm-up finds each once, and a run of 12 checkpoints showed no extra builds in the requests after them.

## What still stands in the way

- **The work follows the rewritten columns, not the changed rows.** A checkpoint can have commits that the reader never saw, so a patch of a copy needs a comparison, which decodes both columns.
  That would save about 20 of a process's 330 ms (calculated), and was not built.
- **DuckDB loads all segments of a column for one row,** again in each replica of each checkpoint. Freeing them is the largest part, and a machine near saturation has no idle time for it.
  Unloading such columns after each commit would spread it, but repeated lookups would load them again.
- **Each commit is a smaller burst.** The replays take 55 ms on a machine and the daemon 50, and requests take 100 ms more in the next quarter of a second. That quarter has about twice the p99 of the others.
- An open has no pauses. Stolen time looks like no contention, so the pauses do not react to it.
