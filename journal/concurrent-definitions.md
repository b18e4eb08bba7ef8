# Concurrent changes of a table's definition, and new indexes

## The problem

The differential test's concurrent step left a volume on which a new writer failed every lookup of one table:
`Table "table_1" does not have a column named "column_2"`. An earlier seed had ended a writer with `Failed to delete all rows from index`.
Both depended on timing. Reading DuckDB's source gave two causes, and each has faults beyond the two that were seen. Every
row below reproduces without threads on stock DuckDB.

| Cause | Fault | Script |
|---|---|---|
| Definitions are compared too late, or never | `CREATE INDEX` on a snapshot that precedes a committed `RENAME COLUMN` saves the old name | [1](duckdb-faults/index_names_renamed_column.py) |
| | An `ALTER` that fails with a conflict has already marked the storage as replaced, so the table refuses every change | [2](duckdb-faults/failed_alter_disables_table.py) |
| All versions of a table share one list of indexes | The deferred cleanup of a `DELETE` meets an index that never had the row | [3](duckdb-faults/cleanup_fails_on_new_index.py) |
| | A build scans the oldest snapshot, so the key of a row that was deleted since stays in the index, and is saved | [4](duckdb-faults/new_index_ignores_snapshots.py) |
| | An older transaction looks up its old values in the new index, and misses rows | 4 |
| | An `INSERT` into the old definition evaluates a new unique index, and invalidates the instance | [5](duckdb-faults/new_index_reads_old_definition.py) |

Fault 3 needs no race. The 16 serial orders that were tried before lacked a third, older transaction, which defers the cleanup, or
a second `DELETE`, without which the new index has no deleted keys and DuckDB skips it. Fault 2 is the refusal whose cause
[differential-local-file.md](differential-local-file.md) left untraced.

## The rules

1. An `ALTER` or an index build fails before it executes, unless its transaction sees the table's newest version. An `ALTER` must also
   see every index. The exclusive commit permit makes the check and the change atomic, and the catalog is the only state.
   A `CREATE TABLE` with a foreign key takes no permit and alters its parent, so a failed `ALTER` also reverts its mark.
2. A build starts the history of the table's indexes anew. It reads the last commit, and ends the pending cleanups by dropping the
   deleted keys that they would remove. Older snapshots, and transactions on an old definition, then scan the table instead of an index.

| Option | Outcome |
|---|---|
| Refuse a build while a cleanup of its table is pending | Not built. A transaction defers every cleanup after its own start, so a migration beside upserts would nearly always fail |
| Wait for the older transactions | Not built. The migration is one of them, and those that start during it still meet the new index |
| Let `CREATE INDEX` write a new version of the table, so that DuckDB finds the conflict | Not built. Every concurrent commit to the table would fail |
| Add the pending keys to the new index | Not built. The cleanup reads them from the old version of the table, which can lack the column |
| The two rules | Chosen. A build also succeeds now beside a committed `UPDATE` that an older transaction does not see |

The commit's check of a new index against a `RENAME TO` is deleted. The check of an altered table's new dependents stays for triggers,
and now covers `RENAME TO`.

Fault 5 survived both rules. A check at a statement's start would miss an `INSERT` that is already running, so a new unique index
checks the columns of each chunk itself. DuckDB's failure to bind a `DELETE` in that state harms nothing, and only its error is replaced.
That first required the table to be outdated at its lookup, and missed an index that was created later in the binding. Any index build
during the statement now counts too; a second look at the table would miss one that has been rolled back since.

The verifier refuses a checkpoint whose index names a missing column, unless the volume already had that index: a writer must be able
to drop it. No statement is known to reach that refusal any more. Without the exception, an imported file with such an index reached it.

## Foreign keys

A child's check reads the parent's index, which has the keys of a commit in progress. 365 random races gave no orphan. With a paused
daemon, the first attempt left a child without a parent in the bucket, and [stock DuckDB does the same](duckdb-faults/foreign_key_accepts_failed_commit.py).
[foreign-keys.md](foreign-keys.md) has the rule that prevents it.

## Faults of the test's oracle

- A reader at a version between two records tries the answers of both. A catalog error for the first aborted its transaction, so the
  second failed too. One of the first seven seeds failed like that.
- A crash of stock DuckDB on the local file failed the seed, and a fatal error there ended it. The file now has its own process, and the seed continues.
- The local file builds a wrong index beside an older transaction, so the test rolls those back after the writer's build. The
  concurrent step keeps that case.
- A random test of the rules compared a lookup with a scan by `rowid`, and failed once beside a `CHECKPOINT`, on a column without an
  index. The inferred cause is a vacuum, which renumbers rows.

## Results

The load average was 30 to 65 on 32 cores.

| Check | Result |
|---|---|
| The differential test: 32 seeds of 60 steps, and 10 of 40 that prefer the concurrent step | 1,087,248 answers, no difference |
| Four threads of random DDL and DML, with every column looked up after each round, and a new writer after six | 2,880 rounds, no difference |
| 48 `ALTER`s and index builds beside upserts, replacements and scans, in each of two runs | None was refused. The row changes beside them got conflicts |
