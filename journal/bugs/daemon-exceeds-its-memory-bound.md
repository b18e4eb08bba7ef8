# A daemon exceeded its memory bound

**Found by** an independent tester (a model).

**Symptom.** With `--memory-limit=64MiB`, a daemon took 336 MiB instead of its documented 224 MiB while 100 volumes were scanned at once. It also exceeded that at the attach of a database whose last
checkpoint had written 30,000 blocks.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A prefetch kept the content of a batch of 8 MiB until its last chunk had arrived. No budget counted that | It drops each chunk, which is in the cache |
| Each download budget admitted 2 MiB for any volume that held nothing | Such requests share half of the budget's size, and at least 8 MiB. One that is a second old no longer counts, and a request for one chunk never waits |
| Each volume had a whole budget for replies | All volumes also share twice that budget |
| `Snapshot::find_chunks` ran a future of 25 KB for each hint | The [batched lookups](../daemon-cpu.md) had removed that: the tester's attach takes 13 MiB |

The 100 scans now take 80 MiB. The three changes were measured only together.

**Wrong guess.** The report named the two budgets. With only those, the volumes' requests would alternate, and each volume would hold a partial batch.

**Limit.** A volume whose download has stalled for over a second keeps up to 4 MiB beyond the bound, as does a reply that waits that long. Otherwise it would block the other volumes.

**Cost.** While the budget is full and volumes stall together, another volume's large download or read waits a second for each 8 MiB or more that is ahead of it.

**Tests.** `test_concurrent_scans_of_many_volumes_stay_within_the_memory_limit` in `tests/e2e/test_daemon_bounds.py`, which took 289 MiB and takes 70, and
`large_first_requests_wait_for_each_other_until_they_end_or_stall` in `crates/pailfs-engine/src/fair_budget.rs`. The attach has no test.
