# Promise check after the last fixes

The checker was a model that had not written the code. It tested
`8b8c04b`, then repeated the reproductions and some random runs on `7dfd242`, on 4 shared cores.

| Promise | Check | Result |
|---|---|---|
| Zone maps and delta indexes change no answer | 35,000 random answers against the writer's, on 23 kinds of column with extreme values: after changes, skipped checkpoints, re-creation, restore and takeover; in held transactions, prepared statements and 48 MB | Held |
| Commits are durable, snapshots whole and monotonic, and old writers fenced | 917 commits and 17,000 answers, recorded through 48 faults: killed or paused readers, daemons (also peers) and writers; a throttling, pausing or truncating store | Held |
| Readers trail by at most 15 s | The same | Held: 8.1 s |
| A snapshot in use is kept | The same, with 82 transactions of 8 to 25 s, and collection | Held; but see 1 |
| The writer's lookups are right beside changes and checkpoints | Only 299 lookups | Held |
| No overlapping update is lost | 644 increments by 4 threads | Held; a local file lost 581 of 4,524 |
| A failed parent leaves no orphan | 389 parents that failed by a conflict or a refusal | None, as on a local file; but see 2 |

The earlier check's scripts all pass. Of 54 reproductions, 50 pass. Three fail through their set-up or oracle; see 3 for the fourth.

Not checked: mounts under faults, leases near 30 minutes, indexes of 8,192 buffers, and peers that send wrong bytes.

## Findings

1. **SIGTERM of a reader's daemon ends its open transactions** on a superseded version, whereas SIGKILL does not. The error says
   that the lease "was not renewed in time", although it was released.
2. **A child's foreign-key check accepts a parent that is still being saved.** No run made such a parent fail by a conflict
   afterwards. No local run gave an orphan either, so the check has no positive control.
3. **Deleting 3 million indexed rows takes 65 to 74 s,** against 78 s on `2460cd4` and 36 s locally. Its reproduction timed
   out in two runs of three.

## Tests that changed since `f40fd3c`

| Test | What it no longer checks |
|---|---|
| `tools/differential` | It accepts two new conflicts by their text in any explicit transaction, even if no other connection has committed. A false conflict would pass. None occurred in 402 increments |
| Its local file | An `InterruptException` there now ends the seed early, without failing it |
| `test_out_of_memory_in_a_replay` | One limit fell from 12 to 8 MB |
| `test_fault_replays.py` | Faults hit a column's block, since a replay reads no index. A killed daemon must now cause no failed advance |
| `test_index_preload.py`, removed | Its feature is gone |
| `test_long_transactions_cannot_exceed_max_replicas`, removed | That every transaction survives the limit. `test_long_queries.py` expects the oldest to fail |
