# The allocator

## Problem

With `--memory-limit=32MiB` on 32 CPUs, a writer under the ingest grew from 203 to 424 MiB over ten
rewrites of a 192 MiB file, with no plateau. A container that was sized from the option would be
killed. [fleet.md](fleet.md), section 8, had seen the same and accepted it as bounded by the thread count.

## Cause

A counting allocator showed a peak of 27 to 31 MiB of live data in that writer, so the excess was in the allocator.
The mount has 38 threads, of which 16 serve FUSE and 16 are runtime workers. A chunk or a log object
is allocated by whichever thread runs, and freed by another. An allocator with a heap for each thread
retains each thread's peak, and the RSS climbs towards the sum of those peaks.

The first guess, mimalloc's 4 MiB pages, explains less than half: every allocator with a heap for each thread shows the growth.

## Options

Peak RSS in MiB with a limit of 32 MiB, after eight rewrites of 192 MiB beside the ingest (ten in the last two rows). 64 threads then
read the file on a reader. One run each, at a load average of about 50 (12 in the last two rows). The alternatives were
loaded with `LD_PRELOAD` or set by environment variables, so they have no commit.

| | Writer | Its CPU time | Reader | `export` | `verify` | `import` | `restore` |
|---|---|---|---|---|---|---|---|
| mimalloc 3.3, as before | 397 | 5.1 s | 156 | 169 | 109 | 153 | 178 |
| mimalloc 2.3 | 612 | 6.5 s | 198 | 203 | 186 | 335 | 278 |
| mimalloc 3.3, `MI_ENABLE_LARGE_PAGES=0` | 239 | 6.0 s | 121 | 131 | 61 | 117 | 106 |
| The same, purging at once | 98 | 13.2 s | 61 | 64 | 41 | 91 | 66 |
| jemalloc 5.3 | 276 | 5.2 s | 151 | 143 | 93 | 121 | 231 |
| jemalloc 5.3, one arena | 93 | 4.6 s | 72 | 123 | 55 | 99 | 78 |
| glibc 2.36 | 262 | 4.7 s | 100 | 103 | 68 | 187 | 155 |
| glibc, one arena | 88 | 4.6 s | 64 | 80 | 49 | 92 | 73 |
| glibc, one arena that never shrinks | 87 | 7.7 s | 55 | 59 | 43 | 92 | 67 |
| That arena above 8 KiB, mimalloc below (chosen) | 91 | 7.3 s | 62 | 60 | 50 | 96 | 71 |

The CPU times of the last two rows compare only with each other. Fewer threads were not timed: they would cost
parallel reads and compression, and leave the cause in place.

The options with one arena, at the default limit: writing and syncing 1 GiB, and verifying it. Two alternating runs.

| | Write, CPU time (s) | Its page faults (thousands) | `verify` (s) |
|---|---|---|---|
| mimalloc 3.3 (three runs) | 4.0 / 4.4 / 4.9 | 103 / 112 / 108 | 1.26 / 1.32 / 1.42 |
| jemalloc, one arena | 5.3 / 5.0 | 304 / 304 | 1.42 / 1.40 |
| glibc, one arena | 3.6 / 4.0 | 88 / 77 | 1.82 / 1.46 |
| glibc, one arena that never shrinks | 4.0 / 4.0 | 82 / 74 | 1.67 / 1.41 |
| Chosen (one run) | 4.2 | 77 | 1.28 |

- jemalloc adds 54 s to a build on 8 loaded CPUs (115 s of CPU time), for each profile, and had three times the page faults.
- glibc alone is one setting, but every small allocation that misses the thread's cache then takes the one lock.
  `verify` was slower in three of four runs. That is thin evidence; the deciding reason is that the split leaves the small allocations of a read as they were.
  It costs the project's only `unsafe` code: three forwarding functions and `mallopt`.
- Growing the heap in steps of 256 MB instead of 8 MiB gained nothing (`verify` 1.33 against 1.28 s, medians of 7). It would also
  let `calloc` place the FUSE threads' 16 MiB request buffers in the heap and touch them.

## Speed

Alternating runs on a shared machine at a load average of 20 to 30, with all four benchmarks running at once.

| | Before | After |
|---|---|---|
| `large-sync`, write and sync (s) | 1.45 / 1.93 / 1.97 | 1.65 / 1.56 / 2.31 |
| Its CPU time (s) | 6.0 / 6.5 / 7.1 | 6.2 / 6.6 / 6.6 |
| `scan`, Q1 cold (s) | 0.75 / 0.73 / 0.66 | 0.70 / 0.65 / 0.68 |
| Q3 cold (s) | 1.00 / 1.07 / 1.00 | 1.06 / 0.94 / 0.93 |
| Q1 warm (ms) | 59 / 58 / 61 | 59 / 56 / 56 |
| `dashboard`, request p50 (ms) | 11.2 / 11.6 / 10.8 | 11.0 / 10.7 / 11.4 |
| Request p99 (ms) | 24.3 / 35.0 / 24.3 | 23.6 / 20.9 / 24.6 |
| Commit p50, of 8 commits (ms) | 134 / 141 / 148 | 172 / 127 / 170 |
| Reader's peak RSS (MiB) | 300 / 301 / 293 | 214 / 215 / 215 |
| `import` of 2 GiB (s) | 2.28 / 2.00 / 2.22 | 2.09 / 2.19 / 2.14 |
| `export` (s) | 2.68 / 2.55 / 3.09 | 4.00 / 2.61 / 2.74 |
| `verify` (s) | 1.88 / 1.80 / 1.71 | 2.10 / 1.86 / 1.96 |
| `restore` (s) | 5.33 / 5.11 / 5.13 | 5.94 / 5.09 / 5.25 |
| Its peak RSS (MiB) | 1,028 / 1,228 / 1,174 | 822 / 877 / 892 |

Three results looked worse, and were timed again by themselves:

| | Before | After |
|---|---|---|
| `verify` of 1 GiB, median and range of 7 (s) | 1.28 (1.12-1.34) | 1.28 (1.19-1.50) |
| `export` of 1 GiB (s) | 1.82 (1.52-2.12) | 1.76 (1.64-1.93) |
| Its system time (s) | 4.6 (3.1-6.3) | 5.2 (3.7-6.4) |
| `commit` at a fixed 50 ms, transaction p50 (ms) | 99 / 100 / 97 | 95 / 99 / 97 |

On an idle machine, `103075d` against `26a1b38`, which also has the raised read priority and the streamed commit. Three
alternating runs, with a dashboard of 60 s on 10 million rows:

| | Before | After |
|---|---|---|
| Request p99 (ms) | 22.1 / 18.3 / 19.2 | 17.6 / 18.5 / 19.8 |
| Slowest request (ms) | 36 / 29 / 28 | 53 / 26 / 53 |
| Reader's peak RSS (MiB) | 316 / 335 / 353 | 248 / 247 / 250 |
| `large-sync` (s) | 1.91 / 2.16 / 2.01 | 1.67 / 1.92 / 2.00 |
| `import` of 4 GiB (s) | 2.86 / 3.60 / 2.84 | 2.76 / 2.63 / 2.73 |
| `export` of 4 GiB (s) | 3.24 / 3.62 / 3.54 | 3.35 / 3.61 / 3.69 |

## The allowance

Peak RSS in MiB. The writer's uploads were paused while 64 threads read another file through it.

| Limit | Writer | Reader | `export` | `verify` | `import` | `restore` |
|---|---|---|---|---|---|---|
| 16 | 108 | 78 | 46 | 41 | 75 | 54 |
| 256 | 298 | 175 | 233 | 133 | 276 | 257 |
| 256, no disk cache | 296 | 182 | 236 | 142 | 298 | 243 |
| 1,024 | 816 | 430 | 799 | 695 | 862 | 929 |

The largest excess is 92 MiB, so the documented allowance is 128 MiB. The shares of the limit add up to 5/4 with
the table cache, which these runs did not fill, so the documentation lists that cache outside the bound.

## No leak

| Peak RSS (MiB) after each fifth of the run | Writer | Reader |
|---|---|---|
| Limit 32 MiB, 200 rewrites of 96 MiB, with the ingest | 96 / 104 / 108 / 111 / 114 | 47 / 55 / 58 / 60 / 61 |
| Limit 16 MiB, 500 rewrites of 24 MiB, with the ingest | 75 / 81 / 87 / 88 / 90 | 44 / 45 / 48 / 52 / 54 |

Both runs still rise slowly, as the database does; in a repeat of the second with the counting allocator, the live heap
at the end was 8 MiB. Without the ingest, the writer's live heap at rest changed by 1 MiB between rewrite 118 and rewrite 1,040.
No run was longer than six minutes.

## A second cause: cached slices

That last run had a plateau, but at 119 MiB of live data, with a limit of 16 MiB. A write that started at offset 0
and went past the 12 KiB header put a slice of its buffer into the chunk cache. The cache counted 12 KiB, and the slice
kept the whole request of 1 MiB allocated. The earlier runs had missed it because they wrote the same header each time,
and DuckDB writes its headers separately. `cp` of many files could have exceeded the cache's share 85 times.

The header is now copied. The peak RSS after about 450 rewrites fell from 185 to 72 MiB, and was 73 MiB after 650.

## mimalloc removed

The first table already showed that the one arena bounds the memory, and that mimalloc adds nothing to that. The split was measured again
with a writer mount, a limit of 32 MiB and six rewrites of 96 MiB, in two alternating runs at a load average of about 80:

| | Peak RSS (MiB) | CPU time (s) |
|---|---|---|
| The arena above 8 KiB, mimalloc below | 73 / 75 | 1.9 / 2.2 |
| glibc alone, one arena (chosen) | 66 / 64 | 2.0 / 2.6 |

The bound of 160 MiB holds without mimalloc, so it and the forwarding allocator were deleted. The CPU time was higher in both runs, which
the load does not let one distinguish from noise. Read latency was not timed again.
