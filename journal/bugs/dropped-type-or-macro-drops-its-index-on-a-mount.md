# On a mount, a dropped type or macro drops its index, and a similar valid commit is refused

Both are open, and need a format before v2.0.0.

| Found by | Symptom |
|---|---|
| An independent tester (a model), reading [that check](stock-writer-drops-the-index-of-a-macro.md) | One transaction with `DROP INDEX`, then an unrelated `DROP TYPE` and `CREATE TYPE`, is refused |
| A developer (a model), confirming the first | After a reopen, `DROP TYPE` or `DROP MACRO` without `CASCADE` silently drops an index that uses it, on a local file too |

**Cause.** DuckDB [loads an index's dependencies as non-blocking](replaced-macro-drops-index.md). Its WAL has the same entries for an intended drop of the index
and for that one.

**Rejected unbuilt.** Comparing the names of the two types would accept the first transaction, but also one that loses an index as it drops a type and creates
another. Refusing each drop of an index before that of a type would also refuse `CASCADE`, whose WAL is equal.

**Workaround.** Commit `DROP INDEX` alone, or use format v2.0.0.

**Tests.** `tests/known_issues/test_mount_checks.py`.
