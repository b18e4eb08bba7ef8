# A full store kept its history, and a dry run reported too little

**Found by** an independent tester (a model), on collection. Both were regressions of [the summary](late-requests-recreate-a-restore-point.md).

| Symptom | Cause | Fix |
|---|---|---|
| `gc` deleted no restore point while the store refused writes | The summary had to record each delete first | After a refused probe, `gc` tries each write for 3 s, deletes regardless, and tries the summary again once there is room. A refusal for a quota counts too |
| On a full ext4, no object could be deleted | A delete first created a staging directory | Without room for one, it removes the other changes of its key, and unlinks the file |
| With a retention of at most 60 s, `--dry-run` reported fewer restore points than `gc` deleted | Only `gc` waited until the summary confirmed their age | A dry run plans with the summary and the clocks that the wait would give |

**Limit.** A full store shows no time. So a retention above 0s expires points only on the machine whose monotonic clock the summary has.
If no write succeeds even after the deletes, a late request can still store a deleted point again, whose export then fails.

**Cost.** In a full store, up to 12 s more for each `gc`.

**Test.** `test_gc_expires_the_history_in_a_full_store` and `test_dry_run_reports_the_history_that_gc_waits_for`. The quota's reply has
no test.
