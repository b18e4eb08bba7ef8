# The transactions of a parallel backfill cancelled each other

**Finder:** an independent tester (a model), on the [limit of the WAL](../wal-limit.md).

**Trigger:** with default settings, four connections each update 800,000 rows of their own range in transactions of 14 s. Of 12 transactions,
3 failed with `snapshot expired`, and none before the limit existed.

**Cause:** the commit at the limit cancelled each running blocker at an age of 10 s, even if it had not waited at all.

**Fix:** the time counts from the start of the commit's wait, and is 30 s for a transaction that has written. New transactions wait meanwhile, so any
number of write transactions of up to 30 s drain. No transaction of that backfill fails now.

**Rejected by calculation:** 10 s from the start of the wait. With starts 3 s apart, a blocker of that backfill can need another 11 s. A query keeps 10 s,
since it can run on a reader.

**Cost:** a blocker that never ends now delays commits and new transactions for 10 s, or 30 s if it has written, each time that the WAL reaches its limit.
Before, an old one was cancelled at once. The limit itself, and the 5 s of an idle transaction, are the same.

**Test:** `test_old_write_transaction_can_commit_while_another_commit_waits` in `tests/extension/test_wal_limit.py`.
`test_repeated_schema_changes_do_not_starve_commits` needs cancellations at different times, so its blockers are now idle. It hangs without its fix.
