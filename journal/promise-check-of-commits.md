# Promise check of the new commit path

The checker was a model that had not written the code. It listed the promises before it read the implementation, and read that
only to explain failures. It tested `7893dbd`, and repeated the failures on `f40fd3c`. The load average was 30 to 70 on 32 cores.
This file records those two commits; later ones may have fixed the findings.

## Promises and checks

| Promise | Check | Result |
|---|---|---|
| A commit that returned survives. One that failed is absent, unless its error says that the outcome is unknown | Recorded load, below | Held |
| A reader sees whole commits, never goes backward, and trails by at most 15 s | The same | Held in 2,059 answers |
| No connection of the writer sees a commit that is then lost; a fenced writer saves nothing | The same | Held |
| An interrupt never reports a saved commit as failed | The same, and 60 commits with a SIGINT | Held |
| An idle result is complete, or fails by name | Rows, data frames and Arrow streams across a migration | Held; none was truncated |
| A reader returns what the writer returned | 4 threads of random DDL and DML, compared after each round | Held in 1,380 rounds; but see 3 |
| What the last release stored opens | 17 kinds of `ALTER` and index left in its WAL; 3 cases in the other direction | Held |
| A mount's refused commit leaves the connection usable | 10 transactions, with default options | Held |
| The host does not crash or hang | The random DDL and DML | **Broken: 1** |
| A migration runs beside live upserts | 31 interleavings, each also on a local file | **Broken: 2** |

The recorded load had four threads of upserts on three tables in two schemas, and a thread that read on the writer. Runs added
migrations, large commits, long transactions, half-fetched results and random interrupts. Meanwhile writers and their daemons were
killed, or paused and fenced, and the store paused, throttled, dropped replies or applied requests late. Eight runs of 15 to 35 s had
33 writers. One run was encrypted, one had storage format 1.2, and one wrote through a mount.

Not checked: dbt, connection pools of client libraries, killed or paused readers, reader mounts, and daemon sharing other than by
the existing reproductions.

## Findings

1. **`CREATE INDEX` beside an `UPDATE` crashes the writer's process.** One thread repeats a transaction that updates a row and
   inserts more than `checkpoint_threshold`. Another creates and drops an index of another table. Within 15 s there is a SIGSEGV in
   `UpdateSegment::CleanupUpdate`. A local file and `2460cd4` pass, as does `COMMENT ON` instead of the index. One of the runs
   hung instead.

   The likely cause, from reading: `IndexSession::SetView` copies the creator's view, which includes its transaction id. The
   binding's rollback then erases the creator's record in `RunningTransactions`, and leaves its own with a dangling pointer.
   Consistent with that, a schema change beside an idle `BEGIN; CREATE INDEX` was not refused after 10 s, and kept waiting.
2. **A waiting `ALTER` fails every write of its table.** After a 15 s query has started and one upsert has committed, `ADD COLUMN` waits
   14.6 s for the query. The table already counts as altered, so 135 of 135 upserts fail with a transaction conflict. On a local
   file there is no wait, and 0 of 133 fail. The wait has no bound. The first interleavings missed this, because their blockers ended
   within a second; a count of the errors in the recorded load showed it.
3. **An index lacks an `UPDATE` that commits during its build.** With 2 million rows, the first attempt fails: both statements
   succeed, and a lookup of the new value returns no row, on the writer and on a new reader. A local file does the same. In the random
   runs, a `DELETE` failed with "Failed to delete all rows from index" and ended the writer, and the next writer too; that is probably
   the same fault. The comparison of reader and writer cannot see it, since both are wrong.
4. **Concurrent DDL can end a writer, as on a local file.** A checkpoint fails with "Attempted to dereference shared_ptr that is NULL",
   or a conflicting commit cannot be reverted. The causes were not traced.

## Tests that changed since `2460cd4`

| Test | What it no longer checks |
|---|---|
| `testkit.Mount` | It sets `PAILFS_ACCEPT_DUCKDB_FAULTS` by default, so only `test_safe_mounts.py` opts into a mount's real defaults |
| `test_differential.py` | It excludes the steps `concurrent` and `low_memory`, because they found differences |
| `test_wal_stays_bounded` | Its unfinished result shrank from 3 million rows to 300,000, which fit the buffer. A larger result used to stay fetchable, and can now be cancelled |
| `test_slow_opens.py`, removed | The freshness bound under load, while each advance takes 1 to 18 s. Its hook is gone, and no other delay replaces it |
| `test_memory_limit.py` | That a plain `ATTACH` fits a container's limit |
| `test_schema_change_with_other_statements` | It runs three of the earlier changes, through SQL only, and omits the dropped table beside open transactions. It is stricter in accepting no refusal |
| `test_writer_recovery.py` | Four tests of conflicts moved to `test_commits_by_checkpoint.py`, without a `RENAME` that rolls back and `DROP NOT NULL`. They compare a few values, not every row |
| `test_mount_recovery.py` | Two tests now set `PAILFS_RECOMPUTE_ALTERED_COLUMNS`; a new one covers the refusal without it |
