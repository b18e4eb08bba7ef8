# The baseline

Later versions are measured against commit `38c907f`, tagged `baseline`. It is the first commit that
has the whole product and `scripts/benchmark`.

It already has inline log objects, hedged requests, leases and collection. They change the commit
protocol, so they were written before the protocol was tested, not added to it afterwards. Their
own gains are measured by switching them off, in [commit-path.md](commit-path.md). It has no
prefetch hints, no read-ahead and no page cache, and the Python client has DuckDB's default
read-ahead depth.

## Figures

One run each, on a 32-core VM that other work kept at a load average of 7 to 30, with the emulator
at 50-150 ms and 90 MB/s for each request, and DuckDB 2.0.1. Latency-bound figures repeat well;
CPU-bound ones are noisy.

`scripts/benchmark dashboard`: 50 million rows, 400 s, 7 readers at 5 requests a second each, 2
checkpoints, 13,972 answers checked.

| | pailfs | Local copy, reopened after each commit |
|---|---|---|
| Request p50 | 10.9 ms | 11.5 ms |
| Request p99 | 32 ms | 478 ms |
| Request max | 679 ms | 777 ms |
| Commit p50 | 144 ms | 33 ms |
| Commit p99, with checkpoints | 899 ms | 137 ms |
| Staleness p99 / max | **9.0 / 12.7 s** | |
| Store requests: writer, reader mount | 0.81/s, 1.64/s | |
| Peak RSS: writer, reader mount | 663 MiB, **1,514 MiB** | |

| Other benchmarks | pailfs | Floor |
|---|---|---|
| First aggregation / lookup of a cold reader | **16.6 / 17.8 s** | 0.34 / 0.37 s on a local file |
| First commit of a cold writer | **38 s** | 0.46 s |
| TPC-H Q1 / Q3 / Q6, cold | 3.2 / 4.0 / 3.0 s | |
| The same, warm, through `open_reader` | 0.40 / 0.44 / 0.23 s | 0.31 / 0.23 / 0.12 s |
| Write and sync 8,000 blocks | 3.1 s in 827 MiB | 0.86 s in 2,012 MiB |
| Load and checkpoint 1 GB | 14.4 s | 12.8 s |
| UUID keys, 5 million rows | **readers stalled for 110 s** after the first checkpoint | |

## What it showed

The main number was already good, because the client opens each snapshot in the background. But
that only hides the open; it does not shorten it. Every figure in bold but one has the same cause,
a chain of dependent 100 ms reads, and [prefetch.md](prefetch.md) removes it. The other is memory,
which nothing bounded for downloads in flight.

## The final figures

Commit `404be7d`, as medians of three runs on an idle VM; `docs/performance.md` at `2460cd4` has
the ranges. The baseline ran once on a busy VM, so compare the CPU-bound rows through their floors.

| | Baseline | Final |
|---|---|---|
| Request p99 (local copy) | 32 ms (478) | 24 ms (433) |
| Staleness p99 / max | 9.0 / 12.7 s | 1.3 / 1.9 s |
| Peak RSS: writer, reader mount | 663, 1,514 MiB | 287, 439 MiB |
| First aggregation / lookup / commit | 16.6 / 17.8 / 38 s | 0.85 / 1.61 / 1.46 s |
| TPC-H Q1 / Q3 / Q6, cold | 3.2 / 4.0 / 3.0 s | 1.33 / 1.61 / 1.19 s |
| The same, warm, through `open_reader` | 0.40 / 0.44 / 0.23 s | 0.44 / 0.36 / 0.22 s |
| Write and sync 8,000 blocks (raw PUTs) | 3.1 s (0.86) in 827 MiB | 1.92 s (0.81) in 605 MiB |
| Load and checkpoint 1 GB (local file) | 14.4 s (12.8) | 12.1 s (10.5) |
| UUID keys | a stall of 110 s at 5 million rows | no request above 0.85 s at 50 million |

The load's excess over a local file and the warm scans show no gain. The commit did not change either: its
p50 during the dashboard run is 150 ms (138-153), against 144 ms.
