# A large WAL blocked readers

**Found by** the fleet run (`journal/fleet.md`), and reproduced by an independent tester (a model).

**Symptom.** With `checkpoint_threshold = '1GB'`, one commit of 382 MiB blocked every request of a reader on a link of 13 MB/s for 56 s,
although a checkpoint followed after 5 s.

**Cause.** A reader downloaded and replayed the whole WAL, and nothing bounded or ended that.

**Fix.**

- The extension's writer caps `checkpoint_threshold` at 64 MiB. A larger commit is a checkpoint, and a larger WAL is followed by one.
- The replay of a WAL of over 4 MiB checks every 2 s for a later checkpoint, and is cancelled for it. The next replay is never cancelled,
  so frequent checkpoints cannot starve a reader.

**What failed.** A limit on each commit alone let several commits build a WAL of any size, which every new replica replays.

**What remains.** A link that cannot carry the WAL, or the blocks that its updates read, within 15 s still blocks requests until the next checkpoint. A mount's client
has no limit but its own threshold. `tests/known_issues/test_slow_readers.py` shows that. Only a request from the reader for a checkpoint would end it, and the protocol has none.

An open transaction still postpones that checkpoint, up to [the WAL's limit](../wal-limit.md). So does an unfinished result, until it is
[cancelled at four times the capped threshold](stalled-result-escaped-wal-cap.md).

**Six cursors.** They once timed out on an indexed WAL of 92 MiB. We found no hang: each cursor needs a replica, each replica replays the whole WAL, and a request can
wait for two replays. With 6 million random keys and a load average of 70 on 32 cores, a cursor waited up to 26 s. With 63 MiB it waited up to 13 s. Each was run once.

**Cost.** A threshold above 64 MiB no longer makes checkpoints rarer. The time of those checkpoints is unmeasured.

**Tests.** `test_reader_abandons_a_slow_wal_for_the_next_checkpoint` and the two with `over_64_mib` in `tests/extension/test_reader_waits.py`.
The tests that need a larger WAL build it from several commits, beside an uncommitted schema change, which postpones the checkpoint.

**A regression,** found by an independent tester (a model): the reopen of a held version was cancelled too, which failed open cursors in an
outage. Only an advance is now monitored, which `test_later_checkpoint_cancels_no_replay_of_an_open_cursor` shows.
