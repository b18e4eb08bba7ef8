# A failover is slow if an index exceeds the daemon's cache

**Found by** an independent tester (a model), on a standby.

**Symptom.** With 1.5 million random keys, 5,000 more in the WAL, 50 to 150 ms of latency, `--cache-size=12MiB` and `--memory-limit=32MiB`, the
standby's open returned 71 s after the kill. With the default cache it took 7.2 s.

**Cause.** The daemon's trace shows that each replay reads the index's blocks one at a time, in the order of the keys, which took about 27 s. A takeover
replays twice: in the trial open, and in the recovery. Here the rest of the standby's first trial preceded them. The writer's hints name those blocks, but no cache can hold them until they are read.

**Not fixed.** No change was built. A scan's window is 3 blocks in that cache, so announcing the blocks would leave about 9 s for each replay. Loading a whole
index would slow every open with ascending keys, and omitting the trial would let an unopenable database fence a writer.

**Test.** `test_failover_with_an_index_that_exceeds_the_cache` in `tests/known_issues/test_failover.py`.
