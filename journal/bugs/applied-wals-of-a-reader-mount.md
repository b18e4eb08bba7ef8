# A reader mount's applied WALs take unbounded memory, and need uncached blocks (open)

**Found by** an independent tester (a model). Both are regressions of [the fix for DuckDB 1.x readers](duckdb-1-reader-ignores-commits.md), and affect storage versions before `v2.0.0`.

**Symptom.** With clients on many versions, the mount exceeded its memory bound: seven clients took 225 MiB in memfds, with `--memory-limit=16MiB`.
In an outage, an `ATTACH` blocked after an `UPDATE`, although its query needed only cached blocks.

**Cause.** The mount checkpoints each version's WAL into an `Overlay`, which keeps up to 64 MiB in memory, with no limit on the sum. That checkpoint rewrites the row
group's whole column, whose other blocks need not be cached.

**Fix.** None was made.

**Test.** `test_applied_wals_of_all_versions_fit_the_memory_bound` is the expected failure of the first. The second has none: read-ahead decides which blocks are
cached, so it could pass by chance.
