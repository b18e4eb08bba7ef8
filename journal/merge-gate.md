# The merge gate

## The problem

The gate rejected three submissions in a row, each after 38 minutes, and none for a fault of the product: a test raced the idle
publish, a reproduction of undefined behavior in stock DuckDB did not reproduce, and the disk was full. It ran its passes in two
serial phases with 16 workers, although the tests mostly wait, and it compiled DuckDB for the static extension (50 CPU-minutes).

## The design

| Decision | Reason |
|---|---|
| One pytest session, in which the pass (emulator, history, MinIO) is a parameter | Concurrent sessions cannot balance their workers, or keep their largest tests apart |
| 1.5 workers for each core, at most 48 | The tests wait for latency. A design review projected 64; 48 leaves the timed tests spare CPU |
| Tests are ordered by a hash of their ids, with long ones early | Neighboring tests have similar peaks. A new test does not reorder the others |
| The ten largest tests run in three serial queues | Each needs 4 to 9 GB |
| DuckDB sees four cores, through `SLURM_CPUS_ON_NODE` | It reads that variable before the core count, also in child processes and other releases. On 32 cores each instance had 128 I/O threads |
| Temporary files are on disk | The review proposed a tmpfs, but a cache there is memory, so the tests would not run the usual configuration |
| The emulator has a generator for each client and each rule | With one generator, a sequence would depend on the order of all clients' requests. A seed fixes the draws, but not the threads' schedule |
| Rust tests run in cargo-nextest, before pytest | 43 s instead of 6 minutes. The workspace has no doctests, which nextest would omit |
| The Rust tests and clippy have their own target directories | They build concurrently with the release, and `cxx` links its headers to the last build in a directory |
| The static build, the wheel and the benchmarks run in `scripts/check-release` | They compile or saturate cores beside timed tests |

## Measurements

All are from a machine with 32 cores that seven other builds and test runs kept saturated, at a load average of 100 to 190. They
show what the gate withstands.

On the idle machine, two whole runs from a clean clone took 18:48 and 19:37, with 320 and 334 CPU-minutes. The first used 30 GB of disk at its peak.

| Step | Result |
|---|---|
| Installs and builds from a clean clone, without LTO and with a C++ compiler cache | 10 minutes; 65 CPU-minutes; 9.6 GB, of which 4.6 GB are deleted after the Rust tests |
| Rust tests | 391 in 43 s; 4.7 CPU-minutes |
| Linters, with clippy's dependencies built | 99 s; 15 CPU-minutes |
| All passes, 48 workers | 4,431 tests; 669 test-minutes; 183 CPU-minutes. All but the largest ended after 15 minutes |
| Peaks of that run, with two queues | 19.8 GB of temporary files; 15,800 threads and 55 GB of memory on the whole machine |
| A second run, without the nine checkpoint tests | 4,460 tests in 13 minutes; 162 CPU-minutes; 11.6 GB |
| The longest test, `test_sigkill_at_each_step[checkpoint-mount]` | 391 s and a teardown of 79 s, of its limit of 600 s |

Two queues of large tests were the first choice. They ended after 25 minutes, 10 later than all other tests, so there are now three.
Their rotation separates the three passes of the largest test in time. Deleting a large test's files takes up to 124 s on a busy disk.

## The failures that were found

- **The signals test** asserted that only an unmount publishes a change. It now tests the idle publish, and holds one while it tests the unmount.
- **The slow-recovery test** had found a fault of the product, by way of other tests' `pailfs status`, which reads every mount of the
  machine. See [the bug](bugs/reader-mount-recoveries-queue-up.md). The first fix changed only the test, and failed 2 of 20 runs.
- **The concurrent-commit tests** slept until a transaction had its rows, and their negative control took three trials at a race. A
  writer now holds each `COMMIT` at a gate. The first version held only the large one, and failed on MinIO: a small commit's manifest
  write preceded the fault, so its sync succeeded. The second version's control was one statement that outlasted the other's failure, so
  it did not show that the positive tests' order loses data. The control now has that order, and `debug_force_commit_revert_failure`
  makes the failed commit invalidate DuckDB while it still holds the transaction lock. Without that setting, 8 of 8 runs lost the commit too.
- **The freshness-control test** needed an outage to be detected within its 6 s. That usually takes 2.5 to 3.9 s, but a reply to any
  other request restarts the detection, and one run took 5.4 s for the first of its two refusals. The test was wrong: it cuts off only polls and probes,
  and a store that serves downloads is reachable. Starting the interval at the first refusal left that refusal without a bound. Both
  refusals are now due 6 s after the store's last reply, and the other three faults keep their start and their 6 s. With eight copies on two cores,
  the last download ended up to 3.9 s after the fault's start, and the refusals came 6.4 s after that start. On MinIO, each poll also read
  `owner` successfully, so the store alternated between reachable and unreachable. That key is now cut off too.
- **The scan-isolation test** had found [a fault of the prefetch](bugs/scan-downloads-blocks-twice.md), which needed saturated cores.
- **The test of an outage in `verify`** assumed one record of the rollback. The heartbeat had become a second, whose check raced the outage.
  Delaying that read failed the test. It now deletes the heartbeat.
- **The test of a snapshot without a lease** polled a path below the snapshot that it expects to expire, and once got that `EIO` early. It had
  passed 20 rounds. Polling without a pause failed 9 of 12 runs. It now polls the status, and passed 60 of 60.
- **SIGSTOP is asynchronous.** Most tests that continued at once now wait until every thread has stopped.

Most remaining sleeps are the duration of a fault, or give a wrong result time to appear. Under load the latter test less, but cannot fail.
Waiting for two polls of a damaged manifest was tried, and is wrong: a reader that has seen a rollback did not poll again.

## Random thread stalls

A test that depends on scheduling can pass 20 rounds on saturated cores. A preloaded library therefore stalls single threads of every process: after
one in 25 calls of `write`, `writev`, `send`, `sendmsg`, `recv` and `epoll_wait`, it sleeps for 2 to 27 ms, or in one of eight cases for 30 to 120 ms.
A thread spends at most an eighth of its time in stalls. One run of all passes with it, at a load average of 130, failed 8 test cases, with six causes.
That library is not part of the gate.

| Failure | Cause | Change |
|---|---|---|
| A new bucket contained a manifest | Another test's writer had outlived its emulator, and reached the reused port | Each store and each `MockServer` has its own random address in 127/8 |
| `EIO` from a held snapshot | The test resolved `latest` after its reader had, and an idle writer had published meanwhile. No process held that version | The test asks its reader for the path. The other uses of `latest.resolve()` were read, and have no such order |
| An `ATTACH` through an unresolved link was not refused | [A fault of the product](bugs/status-read-hides-an-unresolved-link.md), by way of other tests' `pailfs status` | Fixed. The test reads the status itself |
| A refused writer left a probe object | Its exit did not wait for a concurrent probe | Fixed in the product |
| More than 256 reads for unknown certificates | [Hedged GETs](many-volumes.md#one-peer-port) | Fixed in the product |
| `test_sigkill_at_each_step[checkpoint-mount]` reached its timeout | Nine rounds, each of which adds 130 MB and audits the whole database, and then the deletion of their caches | The two longest cases are split by rule action. Every step remains, and the final database has about half the size |

At a load average of 110 to 180, the four split cases took 100 to 190 s, and their teardowns 52 to 132 s, in one run.

## Forced orders

The gate then refused five of seven submissions, each for one test. A whole run with thread stalls fails in at most a few of its 5,200 cases, which is too
slow a search. Two further perturbations force the orders that a busy machine only rarely produces. Neither is part of the gate.

- **A slow tail.** A patched emulator delays 2 to 3% of all requests, and 5 to 10% of those for log objects, by 0.3 to 1.2 s, before or after it applies them. That causes hedged
  requests, and originals that land after their duplicates.
- **A slow test.** A `sys.settrace` hook sleeps for 1.3 s before lines of the test function, so that the idle publish and other timers fire between them.

| Run | Cases | Failures, without those that the run's own setup caused |
|---|---|---|
| The tail, on the tests that count requests or list objects | 488 | 10; 7 of them had [probe objects](bugs/overtaken-probe-write-outlives-its-delete.md) |
| The tail, and a sleep before a fifth of the lines | 917, and 108 of `tests/faults` | 4 |
| A sleep before each of the first 14 lines | 906 | 9 |
| The tail, and a sleep before 60% of the lines, on other tests and parameters | 772 | 0 |
| A tail of 10%, on the tests that compare the bucket, after the fix of the probes | 266 | 2 |
| Thread stalls, on the Rust tests without the model and the simulation | 8 runs of 420 | 0 |

| Failure | Cause | Change |
|---|---|---|
| Connection resets in the MinIO pass | MinIO sends a 412 before it reads the body, and closes the socket. If the proxy's write failed first, hyper dropped the response | The proxy ignores that write error. Resets in 1,200 refused PUTs fell from 7 to 0 |
| A small import had no log object | [A fault of the product](bugs/close-cancels-an-inline-upload.md) | Fixed |
| `copy` uploaded 1.25 times the changed bytes | A hedged upload | The emulator counts a request separately if an identical one is running. The upper bounds of four test files exclude those |
| Probes of a running writer changed a comparison of the bucket, and counted as orphans after a step of the clock | The writer deletes them in the background | One test counts the refused command's writes instead, and the other waits for the delete |
| A loop over the indexes of PUTs ended early | A duplicate overtook the selected PUT before it reached its fault | The loop counts matched requests |
| `NoSuchKey` while a test copied a live volume | A probe was deleted after the listing | `read_bucket` omits such an object |
| An open file's unsynced bytes were published, in two tests | Each subprocess closes the descriptors that it inherits. The mount takes that for the file's close, and publishes 1 s later | A child process holds the file. The known issues list this |
| A query waited for 300 s | Two tables had equal blocks. Its read joined the prefetch of the other table's copy, which the test blocks | The tables differ |
| A restored manifest was refused as a rollback | An idle publish landed between the test's read of the manifest and its damage | The damage is a conditional PUT |
| A rule for the second PUT of a checkpoint never triggered | A checkpoint has only one. The test had passed because background work sent further PUTs 11 and 17 s later | It holds that one PUT, and so again kills the writer inside its checkpoint |
| A lease remained on Azurite | Requests timed out for 25 s at a load average of 200. The stage needs 1 s of Azurite's CPU. The inferred cause is that the scheduler gave one share to the session of all pytest workers | The servers have their own sessions. Not reproduced |

Reading found ports that a test picked and released before its daemon bound them. `reserve_port` now takes them from below the ephemeral range, under a lock
between processes. A first attempt to reproduce the resets, with 2,000 refused PUTs of up to 300 KB, had none: it needed the thread stalls.

A third hook logged the share of its timeout that each wait used, in 86 of the longest tests and in a part of a whole run. The largest was 61%, for fixed
timers of the product.

These tests also failed, and were left until [the next round](#barriers-and-fixed-seeds). Each tests a timeout of the product or samples a running operation, and needs a stall of the given length.

| Test | Stall |
|---|---|
| `test_waiting_commits_share_one_checkpoint`, `test_sigint_follows_a_saved_commit` | Up to 1.3 s, between two adjacent calls |
| `test_staged_change_of_root_belongs_to_the_volumes_owner`, `test_index_build_reports_its_progress`, `test_checkpoint_that_doubles_the_database_stays_within_the_bounds` | The whole sampled operation |
| `test_idle_connections_do_not_delay_a_member`, `test_health_warns_before_a_client_loses_its_snapshot`, `test_old_write_transaction_can_commit_while_another_commit_waits` | 3 s or more |
| `test_scan_on_a_mount_evicts_nothing_that_other_handles_read` | Half of all downloads delayed by up to 2 s |

## Barriers and fixed seeds

The three perturbations are now `scripts/test-perturbed`. Its slow tail delays 3% of all requests, since the emulator knows nothing of log objects.

`scripts/test-rust`, `scripts/test` and `tests/conftest.py` fix the seeds of proptest, of Python's string hashes and of its `random` module. Payloads from
`os.urandom` and SQL's `random()` stay unseeded: they only have to be incompressible. The product's own randomness is also unseeded.

A test of `pailfs status` without a target has its own network namespace, and the command runs in a mount namespace without other tests' mounts. Those are its
only two sources, so a PID namespace would add nothing.

| Test | What depended on time | Replacement |
|---|---|---|
| `test_waiting_commits_share_one_checkpoint` | The idle publish of the WAL's removal added a version before the test read it. The review had suspected the commits' order, but each transaction blocks the checkpoint | Every manifest PUT after the first is blocked |
| `test_sigint_follows_a_saved_commit` | SIGINT rightly ends a commit that has waited for 1 s | The client's monotonic clock is frozen |
| `test_idle_connections_do_not_delay_a_member` | The idle connections' timeout of 3 s | The daemon's monotonic clock is frozen, so a member that needed that timeout would never be served |
| `test_staged_change_of_root_belongs_to_the_volumes_owner` | A slow `fsync` of 1.1 s | The file's `fsync` blocks. Blocking every `fsync` failed, because one of a directory comes first |
| `test_index_build_reports_its_progress` | Sampling | It reads the progress bar's output, which has every change |
| `test_checkpoint_that_doubles_the_database_stays_within_the_bounds` | Sampling | The command blocks on a full pipe before it exits, so the memory's peak is exact. The disk's peak is still sampled: a stall can hide an excess, but cannot fail the test |
| `test_old_write_transaction_can_commit_while_another_commit_waits` | A gap of 5 s between two statements cancels the transaction | One call runs the transaction, and blocks in a function. The product's grace period of 30 s still leaves only 17 s for a stall |
| `test_health_warns_before_a_client_loses_its_snapshot` | Its checks had the last 4 s of a 12 s lease | No barrier: a lease of 45 s gives them 15 s |

Leases use `CLOCK_BOOTTIME` through the vDSO, which a preloaded library cannot freeze.

**A failed attempt.** `test_late_heartbeats_do_not_lengthen_the_timeout` is unchanged, and passed 20 of 20 rounds on three loaded cores. Three versions blocked the
standby's poll until the late heartbeat was stored, and passed 16, 19 and 16 of 20: in the others the symptom was absent. Longer gaps did not remove that, nor
did a count without hedged requests. The cause was not found.

## What remains

- On two cores, the gate's CPU time alone takes over 160 minutes (computed).
- `test_scan_on_a_mount_evicts_nothing_that_other_handles_read` is unchanged. Its failure with half of all downloads delayed by up to 2 s is not explained.
- Debian's packages are not pinned, nor are the build requirements of the wheel.
