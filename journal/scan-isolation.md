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

**Unexplained: some scans run in a slow mode,** on the release too. Zinfandel's then takes 141 to 199 s instead of 10, and the wide table's 40 s instead of 10.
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
