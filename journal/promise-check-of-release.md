# Promise check of the release

The checker was a model that had not written the code, and did not read it. It listed the promises from the brief, the README
and `docs/`, and tested `8591af1` with a workload and a checker of its own. One error's kind changed afterwards, in `459b5d3`.
Five runs of 140 s on that commit had 2,387 commits, 6,328 answers, 105 faults and no violation.

## Method

Two connections commit to two schemas. Each transaction records a random token and its predecessor's, and makes inserts,
updates and deletes in indexed tables that depend on that token. A tenth also replace a view, a macro or a table of 500,000 rows.
A model without DuckDB computes each answer from the tokens: aggregates, index lookups, range filters and catalog entries.

Writers used Python, `ATTACH` or a default mount, usually with a standby. Readers used Python threads, a pool of six SQL
connections with prepared statements, mounts, peers, or long transactions without a disk cache. The store was the emulator, with 50-150 ms.

| Target | Faults |
|---|---|
| A client, its daemon, or both | SIGKILL, SIGSTOP for 3 to 40 s, SIGTERM of the daemon, a damaged disk cache |
| One client's link | Resets, black holes, silent connections, 503s, truncated bodies, lost or held replies, manifest writes applied late |
| The store | Throttling, errors and pauses of 8 to 40 s; a damaged index table |
| The writer's role | Takeover by a standby, by one new writer, or by three at once |

| Run | Seconds | Writers | Commits | Answers | Faults |
|---|---|---|---|---|---|
| Default options and history | 800 | 35 | 1,850 | 6,136 | 113 |
| Nine readers, and commits without a pause | 900 | 43 | 3,458 | 29,392 | 189 |
| Writer and reader mounts | 800 | 33 | 1,348 | 4,365 | 110 |
| Five peers, with 6,037 hits; no history | 800 | 38 | 1,497 | 5,369 | 164 |
| Restore, repair, copy and export beside readers | 780 | 23 | 2,432 | 8,671 | 62 |
| `file://` | 400 | 35 | 2,184 | 3,347 | 66 |
| `file://` with restore, copy and export | 300 | 5 | 2,196 | 3,640 | 20 |
| Only store faults; one reader without a lease | 500 | 3 | 1,313 | 6,058 | 17 |
| Six transactions of 29 min 45 s; no history | 1,830 | 98 | 2,059 | 692 | 118 |
| Space; no history | 420 | 3 | 917 | 282 | 0 |
| Total | | 316 | 19,254 | 67,952 | 859 |

## Results

| Promise | Result |
|---|---|
| A commit that returned survives, and every later writer sees it. One that a reader saw is durable | Held. `verify` passed after each run |
| A reader sees one whole commit, fixed for its transaction, and never goes backward | Held in every answer |
| Readers trail by at most 15 s while the store is reachable | Held: at most 13.8 s. Another 1,147 answers were older, during or within 5 s after an injected fault that failed or held their requests |
| `min_version`, `max_staleness`, `Cursor.staleness` and a writer's version are exact, even in an outage | Held |
| An older writer's later commits fail and never appear. On the extension, it answers nothing 15 s after the takeover | Held. No commit that failed as fenced appeared |
| A snapshot in use is kept for 30 minutes | Held for 29 min 45 s, through 110 collections: readers that were undisturbed, frozen, cut off, on a frozen mount, or whose daemon got SIGKILL or SIGTERM. Another 85 transactions of 30 to 90 s completed; but see 1 |
| An outage causes no takeover | Held in 17 store faults, with no failed commit |
| Readers follow `restore` and `copy`; an interrupted copy publishes all or nothing; an export is one version; `repair` changes no file | Held in 16 restores, 148 copies, 47 killed copies, 63 exports and 8 repairs, of which 7 had a damaged table |
| The bucket returns to 1.3 times the live bytes within 5 minutes | Held: 1.04, 13 s after the last commit. During constant rewrites of this 9 MiB database, it reached 7.7 between collections |

The checker can fail. On a store that ignored write conditions, it reported 4 violations of fencing and 2 of durability. With
the leases deleted, it reported all 5 open transactions. It also detected each of 6 edits of a correct history.

## Findings

1. **A transaction whose daemon has exited fails during an outage,** whereas one with a live daemon waits. This was the checker's
   only report. The guarantees allow an error then, but also said without a limit that transactions continue on the next daemon.
   They now state the limit. In a reproduction, the same cursor answered correctly after the outage.
2. **SIGTERM of a writer's daemon during a commit could give `invalid argument`,** the wrong kind. `459b5d3` changes it.
3. **A standby that starts during an outage fails after about 5 s,** instead of waiting.
4. **Reader mounts refused over 40% of the opens** in the run on mounts, although 40% of the commits were followed by a `CHECKPOINT`.
   The manual says so.
5. **The manual still describes wrong results under default settings:** a mount keeps DuckDB's own faults, such as a lost update
   or wrong rows for `LIMIT`. It also describes bytes that stay: a deleted snapshot's tombstone, and a killed export's temporary
   files. These were read, not reproduced.

Not checked: more than nine readers, a second machine, a database above 10 MB or so, any store but the emulator and a directory,
power loss, clock steps under load, the expiry of leases and history, a lost manifest, `ALTER`, foreign keys, encryption, format 1,
and the pools of client libraries.

## Tests that changed since `45dc11a`

This is a review of the differences; it ran none of these tests.

| Test | Weakened? |
|---|---|
| The lease tests of `test_transfer.py` | The clock step ran only with the previous release's writer; it now runs with both. The two tests of expiry use the previous release, and a new one covers a killed writer of this release. No |
| `test_collection_safety.py` | It lost the assertion that `restore` refuses a rolled-back manifest. That is now a feature, which `test_repair.py` checks, with the survival of the newer snapshot. No |
| `PATHS_WITHOUT_HISTORY` | No: history would hide an early deletion. But in `tests/faults`, only one case of the mixed faults uses the default retention |
| The proxy buffers conditional PUTs | **Yes, on MinIO.** No test now has a frozen writer that holds the manifest's lock. The replacement blocks only an opening writer, for 8 s, and no running reader |
| The export test of `test_bad_input.py` | No. The refusal became a feature, and `test_tools.py` has both cases |
| The region test of `test_s3_protocol.py` | No. It is renamed with the same body, and three cases are added |
| The differential oracle's conflicts | Stricter: a conflict needs another's commit or open schema change. Three more messages are accepted under that condition |
| Its local file | **Partly.** After that file fails, which now includes a crash or a renamed table with a foreign key, the seed continues and accepts every non-fatal refusal. Readers are still compared, whereas the seed used to end. No test limits how often that happens |
| Its index builds | **Yes.** Other transactions are rolled back after a build, as is a creator that missed a commit. Only fixed cases cover those overlaps |
| Its timeout | **Yes, for slowness only.** 150 s without progress replaces a total of 500 s, and pytest allows 600 s instead of 300 |
| Its cases | The zone map case has 5 steps instead of 10, beside 8 new cases. A negative control has other steps, and the same expected error. No |
| The reader lease tests | No. `test_reader_leases.py` is unchanged. In `test_long_queries.py`, SIGTERM must now keep a transaction, and a deleted lease gives the old error |
| `test_cache_recovers_from_a_recursive_delete` | Slightly: it waits for the same size, instead of asserting it at once |
| `test_conflicting_commits.py`, `test_commits_by_checkpoint.py` | Slightly: a trigger replaces the index, which now conflicts earlier, and one case of an index on a renamed table is removed |
| `test_delta_index.py`, `test_local_run.py`, `test_packaging.py` | No. The first follows a new refusal, which `test_offsets.py` checks. The second keeps its fault times |
