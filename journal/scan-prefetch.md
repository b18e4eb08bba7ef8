# A cold scan without instance-wide settings

## The problem

A cold scan needs hundreds of reads in flight, and each of DuckDB's async threads has one. `ATTACH` therefore set
`async_threads = 256` and a fixed `read_ahead_depth` ([socket-io.md](socket-io.md)). Both apply to the whole instance. A fixed depth
ignores `memory_limit`, so a scan of a local 3 GB Parquet file ran out of 2.2 GB after an `ATTACH`. A reader with `threads=4` had
260 threads, and a socket for each that waited, so it failed under a limit of 200 tasks or of 256 descriptors.

## Options

| Option | Outcome |
|---|---|
| The daemon's read-ahead for serial clients | Not measured. It guesses from offsets, and so downloads the columns in between |
| List a scan's blocks in the optimizer | Rejected earlier: a join's filter exists only at run time, and every query pays for the whole table |
| Take the blocks from DuckDB's own read-ahead jobs | Their type is private to `table_scan.cpp`, and a block manager's buffer manager cannot be replaced |
| **Wrap the scan's callbacks, and walk a second cursor ahead of it** | Chosen. It needs no private member |

The cursor (`extension/cpp/tuning/scan_prefetch.cpp`) has the scan's order and final filters, those of joins too. It starts when the
scan first blocks, so a query on blocks in DuckDB's memory does no further work. It sends `PrefetchScan` requests, which the daemon
answers at once, and downloads at background priority. A read that joins a download raises its priority. `scan_window.rs` decides how
far ahead to list. The daemon remembers the announced chunks, so it knows which reads are a scan's, and guesses nothing from them.

## Measurements

30 million rows, `threads=4`, 50-150 ms of latency, three alternating runs of each build in new processes. The machine had 32 cores and a
load average of about 80, so differences under 20% are within the noise. The query alone, in ms, as minimum / median / maximum:

| Client | Query | Cold, before | Cold, after | Warm daemon, before | Warm daemon, after |
|---|---|---|---|---|---|
| Python reader | 3 columns, 243 MB | 604 / 743 / 878 | 796 / 813 / 829 | 298 / 303 / 743 | 215 / 257 / 289 |
| | A range of rows, 91 MB | 369 / 377 / 516 | 394 / 399 / 445 | 161 / 292 / 338 | 88 / 103 / 109 |
| | `LIMIT 10` | 354 / 382 / 398 | 225 / 231 / 278 | 163 / 171 / 184 | 32 / 35 / 180 |
| Python writer | 3 columns | 638 / 713 / 917 | 802 / 812 / 856 | 309 / 347 / 422 | 297 / 312 / 365 |
| | A range of rows | 375 / 385 / 409 | 431 / 433 / 487 | 150 / 179 / 198 | 132 / 259 / 381 |
| | `LIMIT 10` | 338 / 345 / 503 | 241 / 275 / 290 | 134 / 146 / 214 | 23 / 192 / 223 |
| Plain `ATTACH` | 3 columns | 607 / 704 / 802 | 850 / 865 / 890 | 369 / 369 / 448 | 281 / 330 / 402 |
| | A range of rows | 353 / 365 / 482 | 437 / 453 / 495 | 237 / 287 / 324 | 123 / 150 / 176 |
| | `LIMIT 10` | 349 / 366 / 369 | 242 / 276 / 288 | 319 / 366 / 448 | 67 / 67 / 79 |

The `LIMIT` downloads 30-50 MB instead of 127. A second series of the plain `ATTACH` with 3 columns, at a load average of 86, had a median of
1,050 before (4 runs, 991-1,822) and 970 after (16 runs, 857-1,349).

**The load hid a loss.** At a load average of 30-37, five alternating runs of the plain `ATTACH` gave:

| Query | Cold, before | Cold, after | Ratio | Warm daemon, before | Warm daemon, after |
|---|---|---|---|---|---|
| 3 columns | 520 / 537 / 552 | 768 / 807 / 820 | **1.50** | 88 / 111 / 184 | 92 / 111 / 129 |
| A range of rows | 280 / 296 / 317 | 405 / 414 / 433 | **1.40** | 50 / 76 / 91 | 31 / 52 / 55 |

The target of 1.15 is missed by one to three round trips, and the cause is not yet shown. The range is smaller than one downloader's 128 MiB,
so that limit cannot be the only one. The main suspect is the background priority in `download.rs`: it has 192 requests, and its queue admits
nothing while a foreground read waits. The next experiment is foreground priority for a scan's downloads.

## Sockets

Reads use at most a quarter of the descriptor limit. A fixed limit would make a lookup wait behind a scan on every machine, and this one does
so only where the alternative is `EMFILE`. Each running call permits one idle connection beyond four, so a scan reuses its sockets, and they
close as it ends, without a timer.

## Containers

A plain `ATTACH` no longer lowers `memory_limit` and `threads`, which also govern the host's other databases. The cost: DuckDB's default of
80% and the daemon's eighth leave almost nothing of a container's limit, so such a host must set `memory_limit` itself.
