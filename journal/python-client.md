# The Python client

The client's job is to keep the cost of advancing out of a dashboard request. Figures are from
DuckDB 2.0.1, on local files unless a mount is named, on a shared 32-core machine whose load average was 5 to 70, so they
compare options and are not benchmarks.

## How a snapshot is opened

DuckDB never notices a changed file, so each snapshot needs an attachment of its own.

| Option | Per request | Problem |
|---|---|---|
| One instance, `ATTACH OR REPLACE` | not measured | Moves every open cursor that is not in a transaction |
| `duckdb.connect(path)` for each snapshot | 3 µs for `cursor()` | Instances are cached by path. A second reader with another `temp_directory` is refused, and a forked child would get the parent's instance, whose threads do not exist. `CREATE MACRO` fails, as the only catalog is read-only |
| An in-memory instance for each snapshot, with `ATTACH` | 200 µs for `SET search_path` | A cursor does not inherit `USE` |

The last one was chosen: 0.2 ms is small beside dashboards of 5 to 15 ms. With the client's own code, a
cursor costs 260 to 280 µs. I guessed that most of the 200 µs was parsing, and passed a parsed
`Statement`: 197 µs against 202 µs, so that was removed.

Creating an instance takes about 30 ms (160 threads on 32 cores), and closing one 9 ms. Both run on
the background thread. A second thread that slept in 0.5 ms steps during twelve advances was delayed
by at most 1.5 ms in eleven and 4.9 ms in one, so DuckDB releases the GIL for both.

Closing the root connection invalidates its cursors' results, and dropping it makes the last cursor's
thread pay for the shutdown. So the client counts cursors, and the background thread closes an instance
after the last one. It counts DuckDB's connection objects rather than its own proxies, because a
relation refers only to the former.

## Warming up

Opening a snapshot in the background was not enough: the first request on it was still up to ten times
slower. DuckDB defers two things to the first query. It applies the WAL to indexes made by `CREATE INDEX`,
and it loads column metadata. Times are in ms, medians of three, for the first run of three Zinfandel
dashboards in turn, with 4 threads.

| Database | Warm-up for each table | Warm-up | `regional_summary` | `delay_report` | `track_shipment` |
|---|---|---|---|---|---|
| 20M rows, 8 MiB WAL | none | 0 | 13 | 13 | 55 |
| | `LIMIT 1` | 36 | 12 | 12 | 60 |
| | `WHERE rowid = 0` | 79 | 13 | 11 | 4 |
| 10M rows in 4,900 row groups | none | 0 | 66 | 39 | 59 |
| | `WHERE rowid = 0` | 73 | 66 | 40 | 5 |
| | that, and `pragma_storage_info` | 1,104 | 22 | 16 | 5 |
| | that, and `USING SAMPLE 0% (system)` | 171 | 19 | 17 | 5 |
| | second run, for comparison | | 15 | 15 | 6 |

`LIMIT 1`, the first guess, gains nothing. The `rowid` filter removes the index cost, and the empty
sample removes the metadata cost. The sample does not scan: it read 3 MiB of an 8M-row table with hash,
string, list and struct columns. Both are used, only in the background, for tables of 100,000 rows or
more, and no further table is started after 2 s, so that a large catalog does not use up the freshness
bound. Replaying recent queries was rejected without a measurement: one of them may run for 20 minutes.

The sample first covered every column, and that was most of the CPU of the first 60-machine run. A list
of 1 KiB for each row has 500 segments in a row group, and DuckDB loads the metadata of each. The sample
now omits variable-size types. On 20 million such rows (22 GB), in three alternating runs, CPU in ms:

| Sampled columns | Sample | Close of the instance | First `regional_summary` | Private memory |
|---|---|---|---|---|
| All | 302-331 | 99-112 | 15.3-15.6 | 159-162 MiB |
| Fixed-size | 13-14 | 33-44 | 13.8-16.0 | 110-115 MiB |

What remains of an advance is DuckDB's: 20 ms to create the instance, 6 ms to attach, and 10 ms for each
MB of WAL. Replaying any WAL also allocates 36 MiB of index buffers.

## Freshness without a system call

The background thread reads the mount's `freshness.json` five times a second, and stores in the snapshot
the time before which it includes every sync. A request compares that with `CLOCK_BOOTTIME`. Whatever
stops the thread or the mount makes the stored time old, and the request then advances by itself. A
report that the bucket is unreachable lifts the bound for only one second, so a process that was paused
during an outage does not serve old data after it. The first version trusted that report alone. The mount
makes it after two failed requests, so a short burst of errors could have failed a `min_version` request.
It now counts only once no poll has succeeded for 3 s.

A reader that has had no request for 15 s closes its snapshot and ends its thread. The next request
pays for one poll and one open. A shorter timeout would put that into the p99 of a quiet dashboard: with
Poisson arrivals at one request a second, 0.7% of the gaps exceed 5 s.

## The first request

The first version always polled the bucket and then opened the snapshot. The poll is now skipped when the
mount confirmed its snapshot after the request arrived, as a mount that was just started has. On a
running mount, the known snapshot is opened during the poll. Opening it on the request's thread would gain
at most one round trip and lose a whole open whenever the poll finds a newer version, so it has a thread
of its own, and a wrong guess is closed there.

## Read-ahead

DuckDB's automatic `read_ahead_depth` limits a cold scan to about 55 reads in flight. These times are from
TPC-H at scale factor 5, on a mount with an empty cache and 4 threads.

| `read_ahead_depth` | `async_threads` | Q6, s | Q3, s |
|---|---|---|---|
| automatic | default | 2.37 | 3.08 |
| 64 | 256 | 0.75 | 1.13 |
| 128 | 256 | 0.63 | 0.96 |
| 128 | 128 | 0.99 | 1.51 |

Depth has a cost: `LIMIT 5` on a wide table reads 444 MB at 128 and 56 MB at the automatic depth (86 ms
against 12 ms, warm). 256 threads raise the time to create an instance from 25 to 36 ms. The default is
64 and 256.

That pair made a scan of 12 columns fail with an out-of-memory error at `memory_limit='100MB'`, where
either setting alone succeeded. It succeeded at 300 MB, and with 80 columns at 1 GB. Those runs were on
local files, and slow reads keep more buffers in flight, so the fixed depth applies only from 2 GiB.

## Replacement scans through a proxy

DuckDB reports a fenced writer as "Input/output error", so the client wraps each call to add the cause.
A subclass is not possible: DuckDB constructs the connection, and refuses an assignment to `__class__`.
The wrapper's frame then hid the caller's data frames, since DuckDB searches only the innermost frame.

`python_scan_all_frames` fixes that, but also exposes the variables of the wrapper and of every outer
frame to SQL. The client instead evaluates the call in a frame that has the caller's globals and a lazy
view of its locals. Lazy, because reading `f_locals` on Python 3.11 keeps a reference to every local
variable, including an old cursor.

## Mountpoints

One fixed mountpoint for each URL has a race: a mount that has decided to exit refuses new clients but
still occupies the path. So every mount gets a new directory, and a locked file in the cache directory
names the current one. The directories are under `$TMPDIR`, because `rm -r ~/.cache` through a writer
mount would delete the database.

## Fork

A child inherits descriptors of the keepalive file and of database files. They would keep a writer's
mount alive after its process died, and pin a snapshot. The child redirects them to `/dev/null`, and
leaks the inherited DuckDB objects, because the destructor of a writer's instance checkpoints and
unlinks the WAL by path.

## A WAL of gigabytes

On 60 machines, one transaction synced a 2 GB WAL and checkpointed 40 s later. All 400 readers had
begun to open the version in between, and answered nothing for 280 to 350 s. DuckDB cannot abandon a
replay, and opening the newer version on a second thread would leave 60 downloads of 2 GB running.

A reader now waits for the checkpoint when the WAL has grown by more than 128 MiB since its open
snapshot, for about as long as the replay would take. It is growth and not size, so that a user with
a large `checkpoint_threshold` never waits. Requests that are over the freshness bound still wait;
they would have waited for the replay too. This was tested on one machine, not on the fleet.
