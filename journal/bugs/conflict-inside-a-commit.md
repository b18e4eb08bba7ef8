# A conflict in the middle of a commit invalidated the instance

Found by an independent tester (a model), on the extension's writer. A transaction replaced a key, and changed a table
that another connection altered. Its `COMMIT` invalidated the whole instance. Beside commits that failed on a key, scans
returned their rows or crashed.

**Cause.** DuckDB finds conflicts while it applies a commit. Its revert restores a deleted key before it removes the new
one, and truncates row groups under running scans.

**Fix.** Commits run one at a time, in the order of their arrival, and `ValidateCommit` first repeats DuckDB's checks:
table versions, dependencies, triggers, unique keys and index expressions. `DROP` and `CREATE TABLE` take the same
permit while they change the catalog. An earlier prototype held only the catalog's write lock, and a concurrent `DROP`
still invalidated the instance.

**Cost.** Each appended unique key is looked up once more, which is unmeasured. DuckDB already serialized the WAL's
syncs; now the sync of a bulk commit's blocks is serialized too. `DROP` and `CREATE TABLE` wait for a running commit,
`ALTER` or index build.

**Test.** `tests/extension/test_commit_validation.py`, in which a paused daemon blocks any commit that has started.
