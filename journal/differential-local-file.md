# A second oracle for the differential test

## Problem

The [differential test](differential-test.md) checked 1.4 million answers with no difference, and missed every later fault of
schema changes. There were four reasons:

- It had no expression that binds differently in another schema, session or alias.
- Its steps were independent, so `CHECKPOINT`, `ADD COLUMN`, `INSERT` and `UPDATE` rarely met on one table.
- It accepted every refusal. A stale key in a unique index shows only as a refusal.
- The writer was the only oracle, so a fault that the writer shares, such as that of `OFFSET`, was invisible.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Which refusals are correct? | Stock DuckDB runs each statement on a local file, and must refuse too | A list of error types accepts a wrong `Constraint Error`. It remains for concurrent threads, whose order is unknown |
| What is that file's state? | Never checkpointed or reopened; a restore repeats its statements on a new file | An in-memory database accepts types that an old storage format refuses |
| A commit that an idle transaction blocks | After 0.3 s the other transactions roll back, except in 1 of 500 cases | Waiting costs 10 s each time. Ending the others first would remove the overlap. The price is that a seed's steps depend on timing |
| Faults that need several steps | Series of 4 to 7 kinds of step on one table, each still random | Fixed scripts find only the known inputs |
| Filters, top-N and `OFFSET` | A `FILTER` with a volatile condition, and a slice of a sorted list | The same query on the local file shares DuckDB's pruning |

## Differences that were DuckDB's own

- `duckdb_constraints()` fails while a `CHECK` needs a temporary macro of another connection. That probe may now fail.
- A file that is opened again forgets `ALTER SEQUENCE ... OWNED BY`: `DROP TABLE` then keeps the sequence. Ownership is now
  tested only against readers and new writers.
- After `ALTER TABLE t RENAME TO t` and a conflicting `ALTER`, the local file refused every change of `t` as "altered by a
  different transaction", with none open. The cause was not traced. Such a seed now ends there.

## Results on `2460cd4`

The machine had a load average of 55 to 90 on 32 cores. A seed ends at its first difference, so later runs excluded the
kinds of step that had already failed.

| Fault | Seeds |
|---|---|
| `OFFSET` over `unnest`, with a percentage, or with `NULLS FIRST` | 10 of the first 12 |
| A stale key after `DELETE` or `UPDATE` and a new unique index in one transaction | 8, of which 3 were read in full |
| An index on a macro or type of a schema stops the readers | 7 with the same error, of which 3 were read |
| A default with the writer's alias stops the readers after an `ALTER` | 3 |
| A sequence repeats values after an `UPDATE` with 16 MB of memory | 2 of 3, with `--prefer low_memory` |
| A reader misses an `UPDATE` of NULL strings after `DROP COLUMN` | 1 |
| Concurrent `ALTER` and `CREATE INDEX` | 2: one failed replay, and one lookup that names a missing column (cause inferred) |
| A commit by checkpoint is refused with an error that names no idle transaction | 1 |

The first version of the low-memory step passed on `2460cd4`: DuckDB never evicts the first undo block, so another update has
to precede that of the sequence.

No seed found the NULL fields of a struct after `ADD COLUMN`, the comments that leave a volume unopenable, or the race of a
rolled-back `RENAME` with a large commit. The generator has their statements, but they are too rare for runs of this length.

## Results with the allowlist of catalog changes

Without the low-memory step, 18 seeds passed with 404,069 answers. Six jobs checked about 1,000 answers a second at that load.

One further seed failed, and is not explained. A transaction deleted rows and inserted one. Its `COMMIT` failed, because another
thread had run `ADD COLUMN`. The writer then had the old rows, and a reader had the inserted row too. About 900 attempts of
that race alone did not repeat it.

## Results with every kind of step

The load average was 60 to 110 on 32 cores. On three commits up to `a4657eb`, 18 seeds passed with 613,900 answers. Of those, 11 preferred
the concurrent step, and 3 the low-memory step. So the quick test no longer excludes either.

One seed ended with a SIGSEGV in the process of the readers and the local file, and left no stack. Its last statement inserted into a
table with an index on `list_sort`, after a takeover had closed the index's creator. In stock DuckDB that index still uses the creator's
context: a short script fails at once on a local file, and passes on a volume. The local file's replaced connections now stay open.
The cause is inferred, since the seed's statements on a local file alone did not crash.

## A commit that fails to delete from an index

[concurrent-definitions.md](concurrent-definitions.md) has the cause and the workaround. This is what was known before.

With all steps at `0b14c6f`, seed 11 ended its writer with `Failed to delete all rows from index. Only deleted 0 out of 1
rows`. The failing commit had run `DELETE`, `ADD COLUMN` and `CREATE INDEX` on a table with a primary key and a generated column.
One other thread deleted a single row of that table, and a third changed two column types and renamed it. A guess is that the cleanup of the
single delete met the new index, which never had that row. No serial order of the first two transactions reproduces it, on a volume or on a local
file (16 orders, with and without the generated column). Three threads that repeat those transactions with random pauses invalidated stock DuckDB on a local file within
35 s, with the same error and the key of the single delete. A volume survived 204 rounds. So the fault is DuckDB's, and has no workaround yet. Whether the
volume is intact afterwards was not checked, because the test stops at the refusal.

The other 14 of seeds 1 to 15 passed at that commit, with 1,122,853 answers. Two of them ended early, when stock DuckDB failed on the local file.
