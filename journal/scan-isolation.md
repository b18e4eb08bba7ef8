# A scan beside the dashboards

## The problem

With 7% of the database cached, a full scan replaced the cache in under a second, and its reads shared the download buffer and the
store's queue with lookups. Separately, announced scans ([scan-prefetch.md](scan-prefetch.md)) had become slower than the release's.

All figures are from a machine with 32 cores and a load average of 60 to 105, with the builds side by side. Each `cache-miss` figure is one run.

## The design

| Part | Rule |
|---|---|
| Which reads are a scan's | The extension announces up to 8 GiB ahead, with a scan id. A read is the scan's only if the same session makes it |
| On a mount | A file handle's downloads beyond 32 chunks a second, until it has none for 2 s |
| Delay | Beyond 32 MiB, a scan has its own priority, request limit and download buffer. A lookup that joins one of its downloads raises it |
| Eviction | Beyond a sixteenth of the cache, its chunks are transient: they use free space, or else an eighth of the disk cache, and are evicted first. Any other read makes one ordinary |
| Its speed | The daemon downloads up to 256 MiB, or a sixteenth of the cache, beyond the scan's reads. Long scans share that sixteenth |

Options that were rejected without being built:

- **A scan buffer in memory.** A repeated scan that fits the cache would never be warm.
- **Evicting a chunk first once its scan has read it.** A dashboard's small scans are announced too, and beside a long scan their chunks would be gone before
  their second read. So the size of the scan decides.
- **Recognizing a scan's reads by the chunk alone.** A full scan announces every chunk, so each lookup would count as a scan's.
- **Keeping the window in the extension.** DuckDB's automatic read-ahead is bounded only by memory, so its reads pass a window that follows the decoding
  position, and arrive unannounced. That window also cannot be smaller than a row group, which can exceed the cache.

The costs: a repeated scan of more than a sixteenth of a full cache stays cold, even if the other entries are no longer read. The scan's download
buffer adds up to 3/16 of `--memory-limit` while lookups fill theirs.

## Results

| Request p99, ms | Alone | Beside a scan | Ratio |
|---|---|---|---|
| Zinfandel, release, 30 s after 11 s of warm-up | 333 | 4,353 | 13 |
| Scan isolation alone, 36 s after 14 s | 517 | 610 | 1.18 |
| Release, 90 s after 34 s | 231 | 887 | 3.8 |
| With parallel lookups and the resident set too | 165 | 168 | 1.02 |
| Wide, release, 72 s after 27 s | 4,290 | 15,926 | 3.7 |
| Wide, with all three changes | 738 | 1,795 | 2.4 |

In the first two rows, a scan took 10.8 s on the release, and 9.9 s with isolation, apart from one of 26 s.

**Some scans ran in a slow mode,** on the release too. The last section has its cause. Zinfandel's then takes 141 to 199 s instead of 10, and the wide table's 40 s instead of 10.
The daemon then sees few reads at a time, and downloads more than the table, which suggests serial reads that nothing has announced. Such a scan would not be isolated,
which probably explains the wide table's ratio. Zinfandel's 1.02 was measured in this mode, so it shows the resident set more than the isolation.
One guess was that the daemon evicted a row group before DuckDB read it, and another that DuckDB's `memory_limit` of 600 MB did. The mode remained with the new window, and at 1,000 MB. A run with `read_ahead_depth = 1` was stopped while it waited for its last scan.

The wide table's first join had its keys in an `IN` list, for which DuckDB scans four whole columns. Its p99 was 2,910 ms alone and 8,918 ms beside a scan,
since long scans share one queue. The join now takes its keys from `VALUES`.

## The slower cold scan

At 50-150 ms under this load, the three builds were within 10% of each other, because CPU time hid the round trips. A latency of 200-600 ms
shows them. TPC-H SF3, `threads=4`, the query alone, three alternating runs, as minimum / median / maximum in ms:

| | Release | Announced, at background priority | With the scan's own queue |
|---|---|---|---|
| 6 columns | 1,871 / 1,900 / 1,915 | 2,300 / 2,395 / 2,473 | 1,338 / 1,376 / 1,635 |
| A range of rows, 4 columns | 1,157 / 1,165 / 1,210 | 1,539 / 1,547 / 1,554 | 1,151 / 1,175 / 1,195 |

The loss was one round trip. It did not appear for smaller scans at a fixed 300 ms, which points to the background limits of 192 requests and 128 MiB.
The scan's queue has 512 requests and 192 MiB. Those two were not varied separately.

## The daemon's guesses

A cold lookup in the wide table downloaded 31 to 43 MB, 3.1 to 4.3 times its blocks, because read-ahead took it for a stream. Announced lookups skip
the guesses, and download 8.8 MB. Requiring 64 misses instead of 8 before a session gets read-ahead was built too: the lookup downloaded the same 8.8 MB,
and the slow mode above, which depends on read-ahead, ran at 20 instead of 41 MB/s. It was dropped, but the rows above with parallel lookups include it. Read-around stays, unmeasured, since a WAL replay and a writer's
inserts read index blocks that nothing announces.

## The slow mode: DuckDB evicts its own read-ahead

The same cold scans took 10 s with `memory_limit = 4GB`, and 45 s (wide) or 140 s (Zinfandel) with 600 MB. DuckDB's read-ahead loads a row group's blocks
and does not pin them. A full pool then evicts many before they are decoded, although older blocks exist: its eviction queue is FIFO only for each
producing thread, which is the likely reason. The decoding thread read those blocks again, one at a time. The daemon took these reads for a dashboard's,
so they were not isolated either. Overflow strings, the first suspect, played no part: the documents are lists of integers.

| One cold scan, 7% cache, `memory_limit = 600MB`, 2 threads | Wide: s; MB downloaded of 840 | Zinfandel: s; MB of 1,442 |
|---|---|---|
| Before | 45; 1,269 | about 140 |
| `read_ahead_depth = 0` | 18; 927 | 39; 2,031 |
| The daemon prefetches around a second read | 9; 844, but 54 s beside lookups | 34; 2,349 |
| **And the scan unloads the row groups that it has finished** | 9; 838, and 9 s beside lookups | 10; 1,447 |

- Without DuckDB's read-ahead, the daemon's window of 24 chunks is the only parallelism, and a top-N query would read a column's blocks serially.
- The daemon's part stays. It keeps second reads isolated, and covers a pool that was full when the scan began: repeated scans took up to 23 s.
- Blocks are unloaded only beyond an eighth of the pool, and while it is more than three quarters full. So a small scan is unaffected, but a table
  between three quarters of `memory_limit` and all of it no longer stays wholly in DuckDB's memory.
- A second cause of serial scans: DuckDB's prefetch lists only the first block of a ZSTD segment. The extension now lists its pages.

## Lookups that became serial

A few wide lookups took 1.3 to 3.4 s, alone too. Their blocks were in DuckDB's pool or in the daemon's cache when the lookup listed them, and were
evicted by its other blocks, each just before its read. One run of 96 s each, at load averages near 55:

| Wide, request p99 (max), ms | Alone | Beside a scan |
|---|---|---|
| Before | 1,912 (3,110) | 1,143 (2,056) |
| The lookup counts as a use in both caches; with the unloading above, and columns selected for each table | 706 (763) | 1,443 (3,259) |
| And a read that misses requests the unread rest again | 779 (915) | 817 (1,105) |

What remains are the joins: three or four index levels, the row, and the other table, in series.

## Which guesses still pay

For a reader through the extension, read-ahead and read-around, and the writer's `read` hints, were each turned off. The three builds ran at the same time.

| | All | No read-ahead or read-around | No `read` hints |
|---|---|---|---|
| Zinfandel: p99, ms; MB/s downloaded | 181; 1.49 | 182; 1.58 | 178; 1.61 |
| Wide: the same | 779; 10.9 | 743; 11.3 | 755; 11.0 |
| `cold-start --scale 0.03`, medians of three: first aggregation; lookup; commit, s | 0.93; 1.23; 2.17 | 1.08; 1.30; 2.25 | 1.39; 1.76; 3.40 |

The `read` hints pay at a cold start. Read-ahead and read-around neither gain nor cost anything here, since announced reads skip them. Mounts and a writer's inserts
need that code, and a reader's range filters still announce nothing, so turning it off for readers would only add a condition. Nothing was deleted.

### Each guess, on and off

Measured again later, for mounts too, with the variants at the same time and an empty cache. One run each at load averages of 90 to 190; seconds, and MB downloaded.

| | All | No read-ahead | No read-around | Neither |
|---|---|---|---|---|
| Mount: 100 MiB in sequence, 7% cache | 1.2; 111 | 11.9; 104 | 1.3; 106 | 12.4; 104 |
| Mount: stock DuckDB aggregates 3 of 33 columns | 4.9; 124 | 5.2; 42 | 4.7; 102 | 5.0; 42 |
| Mount: 12 lookups in a file that fits the cache | 5.8; 283 | 5.9; 283 | 7.8; 12 | 8.2; 12 |
| Mount: insert 2,000 random keys into 2 million | 1.9; 50 | 1.4; 50 | 30.8; 27 | 30.3; 27 |
| Extension: that insert | 2.6; 50 | 2.5; 50 | 31.7; 27 | 31.5; 27 |
| Extension: that aggregation | 0.4; 42 | 0.4; 42 | 0.4; 42 | 0.5; 42 |
| Extension: a range of a random key | 0.6; 74 | 0.6; 74 | 0.6; 74 | 0.6; 74 |

| Guess | Workload | With | Without |
|---|---|---|---|
| `read` hints | Mount: open with the WAL of that insert, and a lookup | 0.3 s; 28 MB | 1.5 s; 50 MB (22 s without read-around too) |
| | Extension: the same | 0.7 s; 28 MB | 1.0 s; under 1 MB |
| | Extension: Zinfandel's p99 with a 7% cache | 167 ms | 168 ms |
| `written` hints | Extension: p99 of Zinfandel's `delay_report` | 67 ms | 168 ms |
| | Mount: the first queries after each of four checkpoints | 0.6 to 1.0 s | 0.7 to 1.1 s |
| Prefetch around a second read | Zinfandel's slowest full scan, two runs | 20 and 22 s | 35 and 37 s |
| | The wide table's | 22.5 s | 22.4 s |

Every guess pays in at least one supported use, so none was deleted. Read-ahead and read-around do nothing for a reader through the extension, and cost it nothing. Read-ahead tripled the bytes
of the mount's aggregation for no gain. Its larger gap for a writer mount's checkpoint was not measured again.

## An open miss with a cache of 11 MB

`cache-miss --quick` has 159 MB of Zinfandel, a cache of 7% and 4.5 s of warm-up. In two runs of `9a01608`, the dashboards' p99 was 159 and 154 ms alone, and
3,563 and 5,215 ms beside the scan. The second had a load average of 7. The slowest scan took 7 to 8 s, and the median 0.17 s, so the delay may belong to
the first, cold scan. That is a guess: the cause was not traced. The other two schemas were within 1.25 times, and at ten times the size all three are within 1.07.
