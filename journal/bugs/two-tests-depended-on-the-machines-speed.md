# Two tests failed on a busy machine

**Found by** `.ci/run`. The product behaved correctly in both.

**`test_slow_uploads_are_not_collected`** waited for a table that compaction never uploaded. If the load took over 6 s, its own writer ran a
round first, and left too little to compact. A pause before the last generation reproduced that. That writer now runs no round, and the test
passed 8 of 8 runs, six with such pauses.

**`test_stalled_result_is_cancelled_at_any_threshold`** required an empty WAL after a commit. The checkpoint can also precede that commit, which
then leaves about 180 bytes. The test now requires that the WAL of 275 MiB falls below 1 KiB, and still checks the cancellation's cause. It
passed 18 of 18 runs with delays of up to 1.2 s between its updates.
