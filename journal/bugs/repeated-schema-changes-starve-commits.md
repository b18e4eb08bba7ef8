# Repeated schema changes starved every commit at the WAL's limit

**Trigger:** three connections each run a transaction of over 10 s with a `CREATE TABLE`, and repeat it when it is cancelled. Once the WAL had
reached its limit, every other commit waited 20 to 30 s and failed with `commit blocked`.

**Cause:** the rollback of a schema change waits for the commit permit, whose holder can start a transaction in a user function. So the waiting
commit ended its pause of new transactions for that rollback. Each cancellation thus admitted the repetition of the previous one, which became a blocker.

**Fix:** the pause continues during that rollback, with a timeout of 5 s, which still ends a wait for such a holder.

**Rejected:** the pause of an `ALTER`, which DuckDB's tasks pass. The rollback ignores interrupts, so a function of a `CREATE INDEX` that
queries on another thread would deadlock with it.

**Measured:** with default settings and 4.6 MB in each commit, 55 s had 13 commits and 2 errors before, and 76 commits without an error after.

**Test:** `test_repeated_schema_changes_do_not_starve_commits` in `tests/extension/test_wal_limit.py`.
