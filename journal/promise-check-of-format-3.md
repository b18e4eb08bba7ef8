# Promise check of format 3, branches and replicas

The tester was a model that had not written the code. It listed the promises from the brief, the README and `docs/`, and checked them with its own load and checker,
which `patches/promise-check-scripts.patch` has. No run lost a commit, gave a wrong answer or let a fenced writer commit. It found two long waits, which are not fixed, and are now known issues. One error in an outage is unexplained.
Everything ran on one shared machine, at load averages of 40 to 180, so the times are not benchmarks.

## Method

Three writers with `if_active="wait"` commit on 8 or 32 connections: inserts, updates, deletes, upserts and a few schema changes. Each transaction records a random token and its predecessor's.
A NumPy model computes **every** answer from a snapshot's tokens. The writers idle for 14 s in each 75 s, with a `dormancy_timeout` of 3 s, and collect garbage each 5 s.

The readers are Python, `ATTACH`, two peers, one that is mostly dormant, stock DuckDB on a mount, one on a replica and one on a branch. Some hold a transaction for up to a minute.
Their status counted hits of plan templates, partial aggregates, equality indexes and peers. Beside them run `copy --follow`, `promote` with a waiting standby, `branch create`, `publish` and `delete`,
`gc`, `verify`, `copy`, `export`, and readers with `at`, `at_version` and `snapshot`. A second load, "switchovers", repeats the manual's return to the first region, with a publication and sometimes a `restore` in each round.

Two or three faults are active at a time, for up to 40 s. A client, its daemon or both get SIGKILL or SIGSTOP, a daemon gets SIGTERM, a cache is deleted, or a new writer fences the others.
One client's requests fail, hang, are throttled, lose their replies or are applied late. The whole store fails, is paused, or throttles 30% of the requests.

## Promises

| Promise | Check | Result |
|---|---|---|
| A commit that returned, or that a reader saw, is durable; one that failed as "not saved" is absent | Against the last writer's rows, and `verify` | Held |
| A query sees one completed commit, with or without reuse | The model; every snapshot is a prefix of the commits, and a version has one state | Held |
| A snapshot is fixed, and never goes backward | In each transaction and each process | Held |
| Readers trail by at most 15 s while the store is reachable | Against the time at which each commit returned | Held |
| `min_version` and `max_staleness` are met or refused, and staleness is never understated | Also on replicas and branches, with their source's versions | Held |
| A fenced writer commits nothing, and starts no statement after 15 s | Against each later writer's open | Held |
| A standby takes over only after a fault of the writer | Against the faults | Held |
| A leased snapshot is kept | No read fails without history, with leases of 30 minutes or 45 s | Held, for transactions of about a minute. See the unexplained error below |
| Every version of the commit window is listed and readable; `at` is within 2 s | Against the writers' versions and times | Held |
| `snapshot create`, `copy` and `export` have the newest version | Against the command's start and end | Held |
| A branch is isolated; publishing is atomic, and refused if the parent has changed | By each commit's volume | Held |
| A replica refuses writers; a promotion keeps all that its readers saw; a planned switchover loses nothing | As for durability | Held |
| `wait_for_change` omits no changed table | Against the model | Held |
| Errors occur only where the manual says, and every client recovers | Each error needs a matching fault | Held, with the changes of rules below |

## Runs

The faults last 240 or 300 s. The store adds 50 to 150 ms.

| Commit | Store | Variation | Commits | Answers | Faults |
|---|---|---|---|---|---|
| `eef93d7` | S3 | | 3,725 | 23,638 | 70 |
| `eef93d7` | MinIO | No history | 1,509 | 20,553 | 56 |
| `ddbddb9` | `gs://` | | 626 | 24,602 | 69 |
| `ddbddb9` | Directory bucket | No history | 2,464 | 18,233 | 58 |
| `ddbddb9` | One write a second | | 489 | 22,340 | 57 |
| `ddbddb9` | One write a second | 32 connections, default row groups | 6,333 | 24,564 | 53 |
| `ddbddb9` | S3 | No history, leases of 45 s, no kills | 3,794 | 24,828 | 59 |
| `ddbddb9` | MinIO | No history, leases of 45 s | 1,708 | 20,234 | 63 |
| `ddbddb9` | S3 | 3 switchovers | 432 | 12,256 | 38 |
| `ddbddb9` | Directory bucket | 4 switchovers | 534 | 13,418 | 52 |
| `cf708f5` | `gs://` | No history, leases of 45 s | 653 | 19,312 | 46 |
| `cf708f5` | S3 | 32 connections | 8,487 | 17,596 | 55 |
| `c81edfc` | S3 | 32 connections | 11,022 | 26,966 | 78 |
| `c81edfc` | MinIO | No history, leases of 45 s | 1,714 | 26,789 | 83 |
| `c81edfc` | `gs://` | | 638 | 26,623 | 82 |
| `c81edfc` | One write a second | No history | 620 | 24,446 | 79 |
| `c81edfc` | Directory bucket | | 3,064 | 21,513 | 81 |
| Total | | | 47,812 | 367,911 | 1,079 |

The five runs of `c81edfc` passed with no further change of a rule.

The checker can fail. It reported each of 14 corrupted records, and 16 failed reads in a run whose leases were deleted from the bucket.

### Rules that changed after a run

All concern errors, and none concerns durability, answers, freshness or fencing. The checker now accepts:

- exit code 1 with "interrupted by a signal" from a command that the load had sent SIGTERM;
- a writer's failed open in an outage, which `docs/operations.md` states;
- a writer's "daemon has exited" at any time after that fault, instead of within 3 s, because an idle writer learns of it at its next statement;
- a refused `max_staleness` within 10 s of a follower's start in a switchover, when it has not yet caught up;
- `delete` of a branch whose creation was killed, which finds no volume;
- a mount's errors after the load has ended that mount.

The load itself once ran two copies to one target, and one was rightly refused, in two runs. Each operator now has its own target.

One rule was lax from the start: a replica may answer with old data for 20 s after any fault of its follower. Reading the cases that it had accepted led to the first find.

## Finds

**A killed follower resumes slowly under throttling.** `follower_restart.py` measured 9.5 to 9.9 s without throttling, 39 to 40 s with 30% of 503s, and 56 to 64 s if the store also admits one write a second.
The first guess was the test of conditional writes. The log shows instead that the follower polls its predecessor's heartbeat as a standby, whose wait is known to grow under throttling.
The replica's readers get old data meanwhile, with a correct staleness.

**A daemon with many volumes multiplies its requests under a bucket-wide limit.** Two daemons with 1,000 volumes each sent 1,100 requests a second. A limit of 300 reads a second raised that to 6,400 and 8,000 in two runs.
Each volume backs off separately, so that one tenant's throttling delays no other (`many-volumes.md`), and keeps up to three throttled polls retrying. A shared limit would change that design, and was not tried.

**Seen once, and unexplained.** In the one-write run of `c81edfc`, 20 s into an outage, a new request of the dormant reader failed after 2.5 s with "snapshot expired: its lease was not renewed in time".
Its daemon was a minute old, and its lease lasts 30 minutes. The request had version 134, and the next one got 140 after the outage, with a staleness that shows that the daemon had seen 140 before it.
The guarantees allow an error in an outage, so the checker accepted it, but the message names a wrong cause, and the manual says that the query waits.
The lease may have moved past 134 while the reader was dormant. `dormant_outage.py` does not reproduce it, and neither did a variant with 12 checkpoints before the outage.

## 1,000 databases

One process writes all of them, at 8 commits a second, and another reads them, at 100 requests a second with four long transactions. The traffic is Zipf over the first 500, and 2% or 0.5% of it goes to the others.
Before the faults, 78 of 100 sampled writers were dormant in the first run, and 379 and 484 readers in the other two. The three runs had 8,808 commits and 122,602 answers. All were checked, none was wrong or over 15 s old, and no reader had an error.

The table has the p99 in seconds, from each request's scheduled time. In parentheses is that of the databases with a request in the preceding 15 s. The third run shared its cores with two other loads.

| Phase | `ddbddb9` | `ddbddb9` | `cf708f5` |
|---|---|---|---|
| No fault | 0.35 (0.017) | 0.35 (0.030) | 0.38 (0.16) |
| 30% throttling | 0.56 (0.023) | 0.52 (0.019) | 0.71 (0.41) |
| A limit of 300 reads a second | 22 (17) | 22 (16) | 26 (20) |
| The readers' daemon is killed | 5.0 (5.0) | 3.9 (3.9) | 13 (13) |
| The writer is frozen for 40 s in its uploads, and replaced | 0.44 (0.086) | 0.42 (0.094) | 1.0 (0.96) |
| The writers' daemon is killed | 0.43 (0.040) | 1.3 (1.3) | 0.33 (0.13) |
| The writer is killed | 0.67 (0.067) | 0.53 (0.20) | 0.42 (0.10) |

Over all requests, **a p99 of 300 ms is missed in every phase,** even without a fault, because a request to an idle database waits for the store. Garbage collection each 20 s and checkpoints ran throughout.
A new writer process attached all 1,000 in 20 to 32 s. The four processes' peaks of memory sum to 3.0 GiB.

## Earlier releases

`69b2e59`, `b5c6ab1` and `217cbbd` each wrote two volumes through their own Python package, the last two with their own extension. Each has 200,000 rows, indexes, a foreign key, a view and a named snapshot, and one writer of each pair was killed.
On `ddbddb9`, readers, the writer and `export` matched a local database, and `verify` passed: unchanged, after new commits and `gc`, and after `upgrade`.

The README, `docs/` and `examples/` of `217cbbd` passed the current tests of the manual on `ddbddb9`: six pages, four examples, and the recipes for SQLAlchemy, Ibis, ADBC, Node.js, dbt and dlt.

## Omitted

- Real services, a second machine, and a replica in a second store. Both of the follower's volumes were in one bucket.
- A transaction of 30 minutes, the expiry of the commit window, the space bound, a full store, `repair`, encryption, writer mounts and steps of the clock.
- A return to the first region that discards commits. The brief's checkpoint of 8,000 blocks: these databases have at most tens of megabytes.
- The CLI's recipe in the manual of `217cbbd`, which needs the static extension.
