# The fault suite and the history checker

## Problem

The simulation and the model check cover the engine, but not DuckDB, FUSE, the Python client or real
timeouts. A test that is written from the implementation also shares its assumptions. This suite was
written from the promises, the command line and the user documentation, without reading the code.

## Decisions

**One checker for every test.** Each test only injects faults, and then applies the same six checks to
the whole history. Assertions in each test would check only the promise that its author had in mind.

**Errors are violations by default.** A product that fails every request never gives a wrong answer.
So a query may fail only inside a recorded fault, and the tests of throttling, lost replies, pauses
within the lease, crashes of the writer and cache damage record none.

**The checker does not use epochs.** They come from the system under test. Takeovers are ordered by
real time. For overlapping ones it checks only that at most one of them goes on committing.

**A commit that DuckDB finds on a surviving mount is not yet saved.** It may be written but unsynced.
Counting it would report a loss that a local disk also has after a power failure.

**Crash points are store requests, not times.** The writer stops itself before the operation, the test
adds a rule for the n-th manifest write, and n rises until the operation completes. The number of
steps is therefore discovered: 1 manifest write for a commit, 2 for a bulk load, 3 for a checkpoint.
A held request of a killed mount is released after the next takeover.

**16 KiB blocks by default.** An 8,000-block checkpoint is then 136 MB, not 2 GB, and the three
checkpoint tests take 74 to 123 s on a machine with a load average of 65.

**The connected and the cut-off reader have separate volumes.** On one volume, the lease of the
connected reader would protect the other's snapshot.

## Tests that were wrong

| First version | Why it was wrong | Replacement |
|---|---|---|
| The held snapshot was a small database | Opening it cached all of it: the late scan made no request, as a guard assertion showed | A 48 MiB file that is overwritten during the hold. The late read must download at least half of it and match its digest |
| A commit must fail if the mount is killed during a log upload | A 217 KB commit is stored in the manifest; the held upload was a background flush | Separate small and large commits. The history check requires an acknowledged commit to survive |
| Compaction bytes are those of `tables/` | Those are only index tables, so the check could hardly fail | The same load on a second volume without maintenance is the baseline |
| `gc` finds garbage on a volume without maintenance | Only the writer's maintenance retires objects | A lease protects retired objects until the writer has unmounted |
| `gc --dry-run` sends no PUT or DELETE | It writes and removes one object under `probes/`, as the format documents | The listing of the whole bucket must be unchanged |
| A running writer fails once its manifest is deleted, on any store | MinIO 2025-01-20 accepts `If-Match` on a missing key, so the writer recreated the manifest and went on | That case always runs on the emulator, which answers 404 as S3 does. The limit is documented |

## Product faults found

1. **A cold WAL was read one 32 KiB chunk at a time.** After a crash with a 136 MB WAL, a new writer or
   reader made 10 requests a second and had not opened after 120 s. All three checkpoint crash tests
   and the frozen-writer test failed. With sequential read-ahead (92429b9) the open takes 4 to 9 s.
2. **Mounts refused a clock that was 5 hours off**, with `RequestTimeTooSkewed`. Requests are now
   signed with the store's time.
3. **A store that answered polls after 4 s never advanced a reader.** Each poll was abandoned after 2 or
   4 s, and the store counted as unreachable. In 30 s, 45 of 143 answers were over 15 s stale, without
   an error. `test_reader_with_degraded_polls_waits_instead_of_trailing[slow]` reproduces it. Polls
   now wait 12 s (3f5be81), and the test passes with replies after 4 and 10 s.
4. **A SQL reader never recovered from a long outage.** Only the real 30-minute run found this, on both
   stores, because the scaled outage is shorter than `--sync-timeout`. The outage began during an
   `ATTACH OR REPLACE`. WAL replay got `EIO` after 5 minutes, and DuckDB invalidated its whole instance,
   so 195 requests failed after the store was back. The mount cannot prevent that. The SQL client now
   opens a new instance on `FatalException`, and the limit is documented. `test_read_errors.py`
   reproduces it in 30 s: 79 `FatalException`s before the change, and none after it. The Python
   `Reader` recovered without a change.

## The real 30-minute run

At commit 9736cde, with default settings, once on the emulator and once on MinIO:

| Reader | Held snapshot, first read after 1,800 s | Rest of the test |
|---|---|---|
| Connected | Right answers and digest on both stores | Passed: 369 commits, 823 answers, no violation. The space bound held about 2 minutes after the release |
| Cut off for 20 minutes | Right answers and digest on both stores | Failed on fault 4, before the space check |

After the fix, the cut-off case passed on both stores at d89b540 with a 12-minute lease and an 8-minute
outage, which is longer than `--sync-timeout`. No `ATTACH` was blocked in that run. The cut-off case has
not been repeated at 30 minutes.

## Runs with 256 KiB blocks

One run each, on the emulator, at a load average near 90:

- `test_sigkill_at_each_step[checkpoint-duckdb]` passed in 460 s: five crashes, and a checkpoint of
  2.16 GB. A writer took 41 to 65 s to open with the 2 GB WAL. The other two victims were not run.
- `test_writer_frozen_in_mid_flush_uploads_only_orphans` **fails at this size**, on its own precondition:
  the woken mount did not upload 2,000 blocks (524 MB). The sweep deleted 6 objects, against 16 with
  16 KiB blocks. The history had no violation in 91 commits and 690 answers. The cause is not
  established: either the 3 s before the freeze were too short to fill the upload queue, or the mount
  had reduced its concurrency. The test is unchanged.

## Independent review of the replaced tests

The first versions of the six tests above were never committed, so the review compared their
descriptions with the current tests.

| Replacement | Justified | As strict |
|---|---|---|
| The 48 MiB held file | Yes | Stricter: the digest and the downloaded bytes are checked |
| Small and large commits | Yes | **No.** `any(exit_statuses)` needs only one failed round, and the held upload is applied before the next DuckDB opens, which would mask a premature acknowledgement. `test_commit_whose_log_upload_is_never_applied` restores the assertion for a large commit, and checks that a small one survives without its log object |
| The baseline volume | Yes | Stricter. The margin is wide, though: 0.7 MB against 233 MB in one run, so this load needs almost no compaction |
| `gc` after a lease | Yes | Yes: it requires retired objects, and compares the deleted bytes with the plan |
| The listing after `--dry-run` | Yes | **No.** A listing has only sizes, and missed an overwrite of equal size. Every body is now compared, and each PUT must be under `probes/` |
| The deleted manifest, on the emulator only | Yes, as a documented limit of that MinIO release; the test was right | **No.** MinIO also lost the checks that a new writer and `gc` refuse the volume. `test_missing_manifest_without_a_running_writer_loses_nothing` runs them on both stores |
| `test_256_blocked_reads_do_not_delay_another` reads in descending order (ffde86c) | Yes: read-ahead merged ascending reads into 165 requests, so the count did not measure blocked reads | Yes: the same 256 blocks, request count and timeouts. In both versions, a hedged request counts towards the 256 |

The product passed all three restored checks.

## The second list of promises

The user documentation had these promises that no test checked through the kernel under load or faults:

| Promise | Test |
|---|---|
| A write of 512 KiB is never published in part, also with overlapping syncs | `test_file_syncs.py` |
| A timed-out sync appears whole; a fenced mount rejects writes within 10 s; SIGTERM publishes all or nothing | `test_file_syncs.py` |
| `Cursor.staleness`, `max_staleness` and `min_version` | `test_reported_staleness.py` |
| A Python reader never goes backward when its mount is killed | `test_reader_crashes.py` |
| A lease protects `export` and `verify` | `test_commands_under_load.py` |
| A reader that is killed, or never closes its snapshot, cannot grow the bucket forever | `test_space.py` |

One statement was too strong. A request with `min_version` was documented to poll the bucket. During an
outage it fails without a poll, and it went on failing for 0.6 to 1.3 s after the outage in six trials.
The first version of the test required success after 1 s. The manual now states the delay, and the test
applies the 15 s of the freshness bound.

The first version of the stalled export test waited for a delete during the stall. A lease also protects
later versions, so none came. It now requires protected bytes during the stall, and a delete after it.

Still unchecked under load: `restore` with an active writer and readers, and the 10 s bound of `latest`
(the checker applies 15 s).

## The frozen writer with 256 KiB blocks

The precondition could never hold. With all uploads held, a mount accepted 1,535 blocks at the default
`--memory-limit` and 3,071 at 2 GiB, which is 3/8 of the limit; the test needs 2,000. The 6 objects of
the failed run were fewer than even that buffer's 47, so the freeze 3 s after the first upload was also
too early on that machine. The test now mounts with 2 GiB and waits for 80 held PUTs (15 with 16 KiB
blocks). It measures distinct objects in the bucket, where the request bytes had also counted the 8
hedged duplicates.

The next run reached 797 MB of late uploads, and had no violation in 110 commits and 639 answers, but
failed when a reader did not exit within 120 s. A reader completes every request that has arrived, and
got a full scan of 2 GB every 3 s that took 20 s. That run had 1 GiB caches and 6 shared cores. Two
crash runs were stopped with the same backlog, and had no violation. Full scans are now 16 times rarer
with 16 times larger blocks; the default scale is unchanged. **This change of workload has not had an
independent review.** With it, the test passed in 325 s, with 96 late objects of 797 MB.

The checkpoint crash tests now run `pailfs gc` after each takeover and delete a lost machine's cache,
to bound the disk usage.

## The other checkpoint crashes with 256 KiB blocks

One run each, at the same time on 6 shared cores, with the binary of 583563d, 1 GiB disk caches and the
rarer full scans. Both passed, with eight crashes and a checkpoint of 2.19 GB.

| Victim | Duration | Writer's open with the 2 GB WAL | Slowest reader request |
|---|---|---|---|
| The mount | 814 s | 76 to 85 s | 114 s |
| Both | 832 s | 76 to 86 s | 251 s |

Each takeover added a commit to the 2 GB WAL, so the reader kept replaying it, and its requests queued
for up to 9 minutes. None failed or was stale.

## The 30-minute run, repeated

On commit `583563d`, both cases of `test_long_snapshot.py` passed at full scale, on the emulator and on
MinIO, in 31 minutes each: the connected reader, and the reader that is cut off for 20 minutes.

`LARGE_WORKLOAD_MIX` had a separate review. It keeps the bytes that full scans
read each second the same at both scales, changes nothing at the default scale, and loosens no check.

## The third list of promises

The list was drawn up again from the requirements, the README and `docs/`, before it was compared with
`docs/promises.md` and the tests. These promises had no test under the workload:

| Promise | Test |
|---|---|
| `restore` refuses a running writer, publishes nothing if it is killed, and otherwise one version to which readers advance; a named snapshot never advances | `test_restore_under_load.py` |
| The 10 s of `latest`; `refresh`; `staleness_seconds` and the state `stale` | `test_latest_link.py` |
| Slow snapshot opens, serial, overlapping or without a slot, never go backward or exceed 15 s | `test_slow_opens.py` |
| DuckDB 1.5.6 and 2.0.0 are refused after a WAL replay, publish nothing, and resume after a repair | `test_writer_restarts.py` |
| SIGTERM loses no commit; DuckDB cannot write into a later mount on its path; Python writers; failing flushes | `test_writer_restarts.py` |
| An export has every earlier commit; a refused or killed import changes nothing, and its uploads are deleted | `test_commands_under_load.py` |

None found a violation, on the emulator or on MinIO. In one run, `latest` trailed by at most 9.7 s with
throttled polls, and by 16.7 s on the cut-off mount that is the test's control.

**A restore is checked as two histories.** It discards acknowledged commits, which the checker calls a
loss. Exempting the interval would hide a real one, so the checker runs on the discarded branch and on
the restored branch, and the test orders the two for each reader. Three forged answers were each
detected: a return to a discarded commit, a commit older than the snapshot, and wrong rows.

**The first version of `test_slow_opens.py` failed on its own precondition**, with no violation in its
history. It expected a reader's first slow open, of 18 s, to be overlapped by the next, as the manual
could be read. Opens overlap only after a slow one has finished. The manual now says so. The replacement
starts those readers with a 4 s open, keeps the 18 s opens and every assertion, and also requires that
two opens finish out of order. It replaces two functions of the package, whose names it takes from the
end-to-end tests, so that the machine's load does not decide what it covers.

## The run after the last fixes

Commit `1e2b36e`, on the emulator, once, on 32 cores that also ran CI (load average 14 to 28).

| Scale | Tests | Result | Commits | Answers checked | Violations |
|---|---|---|---|---|---|
| Default | All 113, of which 37 test the checker | All passed, in 516 s | 2,488 | 4,889, in 61 histories | 0 |
| Full | Writer frozen while it publishes a commit | Passed | 46 | 196 | 0 |
| Full | Writer frozen in mid-flush | **Failed**: timeout | 6 | 622 | 0 |
| Full | `test_sigkill_at_each_step[checkpoint-duckdb]` | Stopped after 477 s and three crashes, for lack of time | 11 | 446 | 0 |

At the default scale, 154 requests failed, all during recorded faults: damaged or missing objects, and
a killed mount. The 30-minute holds and the two other 2 GB checkpoint crashes were not run at full scale.

**A writer's open with a 2 GB WAL has regressed.** In the failed test, the new writer had not opened
after 120 s, so the old one was never resumed, and fencing was not checked at that size. In the stopped
test, two opens on a warm mount took 162 and 170 s, against 41 to 85 s in the runs above. Readers opened
a WAL of that size in 17 to 35 s.

The store is not the cause: the mount had 6 cache misses in 2.8 million reads. DuckDB made 6,150 reads of
4 KiB a second, which is 25 MB/s, and at that rate 170 s is two passes over the WAL. The architecture
page says that only a snapshot's WAL uses the kernel's page cache, so each of a writer's reads is
presumably a FUSE request. The test is unchanged, and was not repeated.

**The fix** (`59fdd7c`): the open that replays a WAL uses the page cache. It is recognized as the checkpoint
guard recognizes it, and only if no handle can write to that WAL, so no cached page is outdated at the open. A later write
through another handle relies on the kernel to invalidate the page, which a test checks. Whether
the slowdown came from a commit or from the machine's load was not determined. With the tests unchanged, at a
load average of 17, both passed at full scale. The takeover opened in 39 s, and the opens after a crash took
21 to 25 s.
The two other 2 GB checkpoint crashes then passed at full scale too, as did the default scale on the emulator
and on MinIO.

## The fourth list of promises

The list was drawn up from the requirements, the README and `docs/`, without reading the implementation, and then
compared with `docs/promises.md` and the tests. It has 50 promises. Those in bold had no test under the
workload, and now have one. Files are in `tests/faults/`, without the prefix `test_`.

| | Promise | Test |
|---|---|---|
| 1 | An acknowledged commit survives SIGKILL of DuckDB, the mount or both, and the loss of the cache | `crashes` |
| 2 | Every later writer sees it, with intact indexes and constraints | `crashes`, `mixed_faults` |
| 3 | A commit of unknown outcome appears whole or not at all | `crashes`, `store_faults` |
| 4 | A sync waits through throttling and an outage | `store_faults` |
| 5 | **After `--sync-timeout`, a commit fails, and the mount stays failed** | `health`, `file_syncs` |
| 6 | **A directory sync publishes renames and closed files; an `O_SYNC` write is a sync** | `namespace_syncs` |
| 7 | A write of 512 KiB is never published in part | `file_syncs` |
| 8 | SIGTERM publishes all unsynced changes or none, and loses no commit | `file_syncs`, `writer_restarts` |
| 9 | A writer whose flushes fail stops, and loses no sync | `writer_restarts` |
| 10 | DuckDB before 2.0.1 is refused after a WAL replay, and publishes nothing | `writer_restarts` |
| 11 | **So is a client of an unknown release, unless it is allowed** | `writer_restarts` |
| 12 | A reader sees one completed sync, also in an 8,000-block checkpoint | `crashes` |
| 13 | A snapshot is fixed for a query or a cursor | `long_snapshot`, and every answer |
| 14 | A reader never goes backward | `reader_crashes`, `slow_opens` |
| 15 | A damaged object gives an error, never wrong bytes | `damaged_objects` |
| 16 | A full, damaged or shared cache causes no error | `cache_faults` |
| 17 | A deleted, damaged or rolled-back manifest stops the mount | `damaged_objects` |
| 18 | A request trails by at most 15 s, also after a pause, with throttling and with slow opens | `paused_readers`, `store_faults`, `slow_opens` |
| 19 | **The bound holds while a reader waits for a checkpoint** | `python_readers` |
| 20 | **After `idle_timeout`, a request gets the newest snapshot** | `python_readers` |
| 21 | In an outage, a request gets the old snapshot or an error | `store_faults`, `long_snapshot` |
| 22 | **An uncached read waits for `--sync-timeout`, fails, and works after the outage** | `read_errors` |
| 23 | `latest` trails by at most 10 s, `refresh` not at all, and the status's staleness is an upper bound | `latest_link` |
| 24 | `Cursor.staleness`, `max_staleness` and `min_version` are never wrong | `reported_staleness` |
| 25 | After a takeover, every sync of an older writer fails, and its data never appears | `takeover` |
| 26 | **That includes a sync with nothing to write** | `takeover` |
| 27 | **An applied sync that overlaps a takeover succeeds, for up to 16 takeovers** | `takeover` |
| 28 | A fenced mount rejects writes within 10 s | `file_syncs` |
| 29 | One of several concurrent writers remains, and a busy writer can be replaced | `takeover` |
| 30 | A process that outlives its mount cannot write into the next one | `writer_restarts` |
| 31 | A writer refuses a store without atomic conditions | `space` |
| 32 | A snapshot is readable for 30 minutes, also if its reader is cut off | `long_snapshot` |
| 33 | No promise depends on a wall clock | `clocks` |
| 34 | A dead or never closed snapshot stops protecting objects | `space` |
| 35 | The bucket returns to 1.3 times the live bytes, and orphans are deleted | `space`, `takeover` |
| 36 | A named snapshot never advances, and protects only its own objects | `space`, `restore_under_load` |
| 37 | `export` copies one version; it, `verify`, `snapshot` and `gc` fence no one | `commands_under_load`, `space` |
| 38 | `import` and `restore` publish one version or nothing, and fence only on request | `commands_under_load`, `restore_under_load` |
| 39 | **`verify` names each damaged object and its ranges** | `damaged_objects` |
| 40 | **`/health` fails when a mount is stale, fenced or failed; `unmount` refuses open files** | `health` |
| 41 | **A shared mount outlives any reader, serves forked children, and `execute` survives its death** | `python_readers` |
| 42 | **A reader writes only its lease, and never lists** | `python_readers` |
| 43 | **Expired credentials act as an outage, and the credentials file is read again** | `expired_credentials` |
| 44 | A forked child cannot use or close a `Writer` or a `Cursor` | `tests/e2e/` only |
| 45 | `export` overwrites nothing, and names no incomplete file | `tests/e2e/` only |
| 46 | `import` refuses a file that is open for writing, or is not a database | `tests/e2e/` only |
| 47 | No call fails with `EINTR`, and a waiting read can be killed | `tests/e2e/` only |
| 48 | Each credential provider is refreshed before expiry | `tests/e2e/` only |
| 49 | Format version 1 stays readable | `tests/e2e/` only |
| 50 | `--memory-limit` bounds a mount's caches and buffers | Measured in `docs/performance.md`; this suite asserts nothing |

Promises 7, 17, 24, 28, 31 and 34 are checked with file operations, a one-table workload or a stopped
ingest, and not during the Zinfandel ingest.

**Controls.** Each of these changes to a new test made it fail on the intended assertion: no `O_SYNC`, no
directory sync, a reader that never becomes idle, and `cursor().execute` in place of `execute`. The test of
promise 19 lowers two constants of the package, whose names it takes from the end-to-end tests, because a real
wait of over 15 s needs a WAL of 400 MiB. Its requests waited for up to 15.4 s, and none was stale.

**Errors in the new tests.** Two failed before their first fault, because their support module was not on
`PYTHONPATH`. The first version of the shared mount test passed, but kept a request blocked with a
`memory_limit` of 32 MiB, and its control failed with DuckDB's `OutOfMemoryException` instead of an I/O error.
It now reads a column that no earlier request has read, and requires that this request is blocked.

**A separate review of the change to `test_slow_opens.py`** (`994397b`). The intervals
are sorted by their start, so a lower bound on the first start implies the same bound on the last. The new
assertion is stricter, and the workload and the timing are unchanged.

## The run of the fourth list

The product was that of commit `2b26337`, with the tests of the fourth list added. Each row ran once, and the
rows overlapped on 32 cores, at a load average of up to 53. No test failed, and no history had a violation.

| Store | Scale | Tests | Acknowledged commits | Answers | Failed requests |
|---|---|---|---|---|---|
| Emulator | Default | All 125, in 243 s | 2,811 | 5,292 | 146 |
| MinIO | Default | All 125, in 267 s | 2,783 | 5,495 | 145 |
| Emulator | Full | All 125, in four groups | 3,428 | 8,117 | 147 |
| MinIO | Full | The two 30-minute holds | 732 | 1,626 | 0 |
| Emulator | Default | `test_mixed_faults.py`, seeds 3 to 34 | 3,373 | 5,715 | 0 |

- Of the 125 tests, 37 test the checker, and those that need a feature of the emulator use it in both runs.
  The counts omit the negative controls, which cause violations on purpose.
- Every failed request fell in a recorded fault: damaged or missing objects, a damaged manifest, or a killed mount.
- The full scale includes the two 30-minute holds (32 minutes), the three crashes of a 2 GB checkpoint, and the
  two frozen writers. The 2 GB tests were not run on MinIO.
- `pailfs-simulation --seed-count 20000` passed all seeds, in 40 s.

## The fifth list of promises

The list was drawn up from the requirements, the README and `docs/`, without reading the implementation, and then
compared with the fourth. It counts statements about data, freshness, fencing, access and resources. Argument
syntax, output formats and size limits are left to `tests/e2e/`.

It has all 50 promises of the fourth list, and 20 more. The table has every row that differs, so the two tables
together are the current list. **Each of the 70 has a test in which the Zinfandel ingest commits, readers query
and the checker is applied.**

| | Promise | Test under the workload |
|---|---|---|
| 7 | A write of 512 KiB is never published in part | `writer_restarts` |
| 8 | SIGTERM publishes all unsynced changes or none, and loses no commit | `system_calls`, `writer_restarts` |
| 17 | A deleted or rolled-back manifest stops a mount for good; a damaged one stops the writer, and a reader's state is then not asserted | `damaged_objects`, in mid-commit |
| 24 | `Cursor.staleness`, `max_staleness` and `min_version` are never wrong | `python_connections` |
| 28 | An idle mount reports that it is fenced, and rejects writes, within 10 s | `expiry` |
| 31 | A writer refuses a store without atomic conditions | `refused_commands` |
| 34 | A dead or never closed snapshot stops protecting objects | `expiry` |
| 36 | A named snapshot never advances, and protects only its own objects | `restore_under_load`, `expiry` |
| 44 | A forked child cannot use or close a `Writer` or a `Cursor` | `python_connections` |
| 45 | `export` overwrites nothing, and names no incomplete file | `refused_commands` |
| 46 | `import` refuses a file that is open for writing, or is not a database | `refused_commands` |
| 47 | No call fails with `EINTR`, and a waiting read can be killed | `system_calls` |
| 48 | Each credential provider is refreshed before expiry | `credential_providers` |
| 49 | Format version 1 stays readable | `stored_format` |
| 50 | A mount's peak RSS is at most `--memory-limit` plus 128 MiB | `resource_limits` |
| 51 | So is that of `import`, `export`, `verify` and `restore` | `resource_limits` |
| 52 | `--cache-size` bounds the disk cache | `resource_limits` |
| 53 | `restore` publishes nothing if an object is missing or nothing differs, and removes later files | `resource_limits` |
| 54 | Commands wait through an outage that begins after their first request | `refused_commands` |
| 55 | An interrupted `export` releases its lease; an interrupted snapshot is listed as incomplete | `refused_commands` |
| 56 | `import` keeps DuckDB from writing its source | `refused_commands` |
| 57 | `mount` refuses a live mount, a directory with files and a nested volume, and fences no one then | `refused_commands` |
| 58 | `status` needs no write access, answers in an outage, and does not hang on a paused mount | `refused_commands` |
| 59 | A writer reports `unreachable` during an outage or while its writes are refused, and recovers | `store_faults`, `credential_providers` |
| 60 | DuckDB 2.0.0 is refused after a WAL replay even if it never syncs | `writer_restarts` |
| 61 | A `close` publishes nothing, and `unmount` publishes every unsynced change | `system_calls` |
| 62 | A reader mount refuses writes; a mount and its cache are private to their user | `system_calls` |
| 63 | Spill files are never published | `system_calls` |
| 64 | An unlinked file stays readable while it is open, through collection | `expiry` |
| 65 | A superseded snapshot is released 10 s after its last file is closed | `expiry` |
| 66 | Collection never touches a key of another form | `stored_format` |
| 67 | A mount keeps its credentials while the provider is down, and logs no secret | `credential_providers` |
| 68 | A writer's mount ends with its process, and a child keeps no mount or lock of its parent | `python_connections` |
| 69 | A relation stays valid while its reader advances; a `Reader` on a named snapshot never advances | `python_connections` |
| 70 | `prepare_instance` runs before any request reaches an instance | `python_connections` |

The nine new tests take about 260 s together. Most of a short test is the start of the workload and the final
audit, so each test checks several promises. No earlier test was replaced for this list. The bodies of two became functions that a
new test also calls, and the test of the 60 s outage gained a metrics endpoint and the assertions of promise 59.

**Promise 31 uses a proxy.** The emulator's `--conditions` applies to every client, so it would also break
the running writer's assumption. The proxy ignores a failed condition, always or only in a race, for the new writer alone.

### Product faults found

1. **Commands failed in an outage that began at their second request.** `import`, `restore`, `snapshot list` and
   `snapshot delete` gave up after 4.4 s. `snapshot create` waited for the store to return, and then failed with the old
   error. The end-to-end test had begun its outage at the third request. Fixed in `fe97d86`.
2. **`--memory-limit` did not bound a writer under the ingest, and the manual stated no bound.** With a limit of 32 MiB
   and ten rewrites of a 192 MiB file, the peak RSS rose from 203 to 424 MiB. Without the ingest it rose from 105
   to 178 MiB. Maintenance and the disk cache made no difference. With the fix (`38a15a5`), the peaks in
   `resource_limits` fell from 124-242 MiB to 45-102 MiB, against a bound of 160 MiB.

### Controls

Each of 47 changes to a new test was run once, and made it fail on the intended assertion.

| Promises | Changes |
|---|---|
| 7, 60 | A record written in two calls; DuckDB 2.0.1 in place of 2.0.0 |
| 8, 36 | SIGKILL in place of SIGTERM; the file closed before SIGTERM; the snapshot created after the archive |
| 17 | No damage; an older manifest put back afterwards |
| 24, 69, 70 | No `min_version`; no `max_staleness`; half the reported staleness; a new relation; no `snapshot`; no hook |
| 28, 34, 64, 65 | The old mount cut off; a 30-minute lease for the killed mount, and for the holder; a truncated file; a file left open |
| 31, 57 | No proxy; a free mountpoint |
| 44, 68 | A `Reader` in place of the two; a lock that the parent holds; a child that opens `keepalive` |
| 45, 46, 56 | Another name for the existing file, before and during the export; no interruption; a reader's file as the source; a finished import |
| 47 | A read of a pipe; a process that waits in a sync |
| 48, 67 | A provider that is down past the expiry; a token appended to a log |
| 49, 66 | One changed byte; a foreign object with a key of the known form |
| 50 to 53 | A limit of 1 GiB; twice the cache size; a transient error in place of missing objects |
| 54, 55, 58, 59 | An outage of 36 s; SIGKILL in place of SIGINT; a finished snapshot; no pause; an outage of 5 s; only some writes refused |
| 61 to 63 | SIGKILL in place of `unmount`; a write on the writer; `--allow-other`; a file outside `*.tmp` |

The controls change the test, since the product was not read. They show that each assertion can fail, not that it
would detect every faulty implementation.

### Errors in the new tests

- The outage of promise 54 first lasted 30 s, which is the moment at which a command gives up. It now lasts 26 s.
  That version still failed, which is how fault 1 was found.
- The read of promise 47 did not wait, because the mount had prefetched its block. The rule now precedes the mount.
- The test of promise 57 looked for `mount` in the error, which the mountpoint's name also contains. A review found
  that. It now expects `is in use`.
- The test of promise 55 expected another format of a lease's host.
- The test of promise 34 passed, but took 73 s: the mount of a Python reader has the default lease, and so
  released its first version a minute later. It now has a SQL reader only.

**Limits.** The outage of promise 54 lasts 26 of the documented 30 s. The test of promises 50 to 53 has 10 to 30 ms of
latency and incompressible data, so it did not cover the memory for compressible blocks that `26a1b38` bounded.

## The runs of the fifth list

The whole check ran on commit `26a1b38`, and again on `e44db76`, after two more fixes. Each row ran once, and the rows
overlapped on 32 cores, at a load average of up to 40. **One test failed in each run. Both tests were wrong, and were
replaced.** No history had a violation.

| Commit | Store | Scale | Tests | Result | Acknowledged commits | Answers | Failed requests |
|---|---|---|---|---|---|---|---|
| `26a1b38` | Emulator | Full | All 134, in four groups | **1 failed** | 4,016 | 9,131 | 169 |
| | Emulator | Default | All 134, in 266 s | Passed | 3,407 | 6,198 | 213 |
| | MinIO | Default | All 134, in 264 s | Passed | 3,356 | 6,325 | 186 |
| | Emulator | Default | `test_mixed_faults.py`, seeds 35 to 66 | Passed | 3,512 | 5,802 | 0 |
| `e44db76` | Emulator | Full | All 134, in four groups | **1 failed** | 3,963 | 8,910 | 177 |
| | Emulator | Default | All 134, in 246 s | Passed | 3,443 | 6,126 | 185 |
| | MinIO | Default | All 134, in 251 s | Passed | 3,362 | 6,205 | 191 |
| | Emulator | Default | `test_mixed_faults.py`, seeds 67 to 98 | Passed | 3,651 | 5,667 | 0 |

- The full scale includes the two 30-minute holds, the three crashes of a 2 GB checkpoint, and the two frozen writers.
  It was not run on MinIO. The counts omit the negative controls.
- Every failed request fell in a recorded fault. That includes those that `max_staleness` or `min_version` refused.
- `pailfs-simulation --seed-count 20000` passed all seeds on both commits.
- The two failed tests did not reach their final audit. Their histories were checked with `python -m promises`.

**The first failure: `test_lost_and_late_replies_fail_no_request[late]`.** The takeover took 6.5 s, and the old writer found
a takeover notice with a pause of 8 s just before its end. Its checkpoint failed as fenced 8.0 s after the takeover, within the
bound of 10 s. The test never waited for the old writer: its audit found that process still running, and required exit
code 0 of it. The replacement (`5c729f3`) first requires exit code 1 and the state `fenced`. It passed in the second run.

**The second: `test_writer_frozen_in_mid_flush_uploads_only_orphans`, at full scale.** Of the old writer's 102 later objects,
the sweep deleted 97, about 2 s after that writer woke, and some remained for over 60 s. The first guess was that the sweep
missed objects that arrived after its listing. It does not: during 130 s, each planted orphan was gone within about 2 s.

The test counted every later object of the old epoch as an orphan, also those that the old writer had published. At the
default scale, with the keys printed, 17 orphans were swept at once. A table and a small log object remained until a
reader's lease advanced, which happens each 60 s, and were then deleted as retired. For the failed run, whose bucket
was not kept, the same cause is inferred from the sizes: the late uploads add up to 97 full log objects.

The replacement (`ac6118e`) requires within the same 60 s, while the readers run, that no object of 4 MiB or more remains and
that `gc --dry-run` finds no orphan. It then ends the readers, and requires that all the objects are gone within 60 s. It passed at the
default scale, and failed when the deletes stayed held. It was not part of the two runs above.

**A race in the history reader** (`b0ed189`) failed one control with `JSONDecodeError`. A line that was appended during
a read could be split in two. A stress test reproduced it after 85 records, and not in 40,000 after the fix.

Both replacements had a separate review, which found each as strict as the test that it replaced.

## The run after the last fix

One more line of the product changed (`acb4749`, in `verify`), so the check ran again on that commit.

| Store | Scale | Tests | Result |
|---|---|---|---|
| Emulator | Full | The two 30-minute holds, the three crashes of a 2 GB checkpoint, and the replaced test of orphans | Passed |
| Emulator | Full | The other 128, with the binary copied under another name | **2 failed** |
| Emulator | Full | The same 128, with the same binary named `pailfs` | Passed |
| Emulator and MinIO | Default | All 134, in `.ci/run`, before the test of orphans was replaced | Passed |
| MinIO | Default | The replaced test of orphans | Passed |

The two failures were a set-up error: those tests find the mount's process by the command `pailfs mount`, and found none
to kill. No test or limit changed. The simulation passed 20,000 seeds, and detected all 19 mutations.
