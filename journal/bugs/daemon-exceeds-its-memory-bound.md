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
| Each connection to the store, also an idle one, kept a read buffer of 400 KB or more | At most 64 KiB |
| `Snapshot::find_chunks` ran a future of 25 KB for each hint | The [batched lookups](../daemon-cpu.md) had removed that: the tester's attach takes 13 MiB |

A heap profile of 250 scans had 197 MiB in bodies, 153 MiB in those buffers, and 30 MiB each in decoded chunks and in tasks.

| Peak in MiB, one run for each number | Bound | Large buffers | 64 KiB |
|---|---|---|---|
| 250 scans, `--memory-limit=64MiB` | 224 | 346, 401 | 226 |
| 100 scans | 224 | 188 | 133 |
| 32 scans, `--memory-limit=16MiB`, under load | 152 | 57 to 146 | 51 to 101, in 24 runs |

**Cost.** More system calls. In four alternating runs on a loaded machine, the daemon's CPU time for 480 MB was 1.0 to 1.3 s before and 1.2 to 1.3 s after for an upload. For a scan it was 1.0 to 1.4 s and 1.1 to 1.4 s.

**Still open.** Each volume whose body is arriving takes about 2.5 MiB. At 500 KB/s for each connection, 100 scans take 272 to 311 MiB of the documented 152. Neither of these was built:

- A shared limit that a request takes only after its reply's header would exempt throttled and silent volumes. But slow bodies would hold it, and a healthy volume would wait behind them again.
- Decoding and caching each chunk as it arrives needs no wait. It needs bodies that stream through the retries and the duplicates.

**Tests.** `test_concurrent_scans_of_many_volumes_stay_within_the_memory_limit` in `tests/e2e/test_daemon_bounds.py` has 32 volumes again. `a_large_body_passes_through_a_small_buffer` is in `crates/pailfs-store/src/remote/transport.rs`.
The expected failure is `test_slow_downloads_of_many_volumes_stay_within_the_memory_limit` in `tests/known_issues/test_isolation.py`. The attach has no test.
