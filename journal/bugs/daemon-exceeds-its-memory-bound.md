# A daemon exceeds its memory bound (partly fixed)

**Found by** an independent tester (a model).

**Symptom.** With `--memory-limit=64MiB`, a daemon took 336 MiB instead of its documented 224 MiB while 100 volumes were scanned at once. It also exceeded that at the attach of a database whose last
checkpoint had written 30,000 blocks.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A prefetch kept the content of a batch of 8 MiB until its last chunk had arrived. No budget counted that | It drops each chunk, which is in the cache |
| Each download budget admits 2 MiB for any volume that holds nothing | None. 6affb322 limited the sum, which [starved healthy volumes](stalled-volumes-starve-a-healthy-scan.md) |
| Each volume has a whole budget for replies | None, for the same reason |
| `Snapshot::find_chunks` ran a future of 25 KB for each hint | The [batched lookups](../daemon-cpu.md) had removed that: the tester's attach takes 13 MiB |

The 100 scans now take 159 to 172 MiB. With the limit on downloads they took 75 MiB, and the limit on replies gained nothing measurable beside it.

**Still open.** 250 scans take 355 MiB. With `--memory-limit=16MiB`, 32 scans take 57 to 146 MiB of the documented 152, depending on how many requests overlap. So an expected failure could pass by chance.

**Test.** `test_concurrent_scans_of_many_volumes_retain_no_prefetched_batch` in `tests/e2e/test_daemon_bounds.py`. The attach has no test.
