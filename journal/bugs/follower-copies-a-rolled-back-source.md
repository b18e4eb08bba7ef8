# A follower copied a rolled-back source

Found by an independent tester (a model). A follower was stopped, the source's objects were put back from an older backup, and 17 or more writers
then opened the source. If no restore point showed the ancestry, as without history, the restarted follower replaced the commits that only the replica had.

**Cause.** An unknown ancestry at the same URL counted as a continuation. A plain `copy` decides that case by its receipt in the source, and the follower stored none.

**Fix.** The follower stores a receipt with its first sync, and then at most every 10 s, concurrently with the upload. The replica's manifest names the last one that the source has accepted.
Refusing every unknown ancestry was rejected: a follower's outage would have needed `--replace` if the source's writers are short jobs.

**Cost.** One GET and one PUT in the source every 10 s while it commits. Under the same conditions, a rollback to a backup from after the last receipt is still copied.

**Test.** `test_receipt_decides_after_more_writers_than_the_source_records`.

`test_follower_refuses_a_rolled_back_source_of_format_2` is the expected failure of what remains.
