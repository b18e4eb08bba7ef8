# Suspected faults of the extension's writer

| Suspicion | What was run | Result |
|---|---|---|
| `INSERT OR REPLACE` beside a committed `DELETE` of its key commits, and leaves no row | Two connections, on a local file and on a volume | The local file loses the row. The writer reports a conflict: `test_conflict_on_a_key_says_to_repeat_the_transaction` |
| A checkpoint that runs out of memory ends the writer | The value checker's seed, with `memory_limit` at 27 MB | It does, and could also [corrupt the heap](../bugs/failed-checkpoint-corrupts-heap.md), which is fixed |
| The cleanup of an `UPDATE` fails for memory inside a commit by checkpoint, and its retry uses freed segments | 500 seeds of that checker, which gives about 40% of them a low `memory_limit`; then an earlier commit's undo buffer in an unreadable spill file | Not reproduced for memory. The read error [crashed the writer](../bugs/failed-cleanup-crashes-writer.md), which is fixed for both causes |
| Other values differ between the writer, readers and exports | The same 500 seeds, 50 of them at the default row group size, with no exclusion | No mismatch through the extension. Three failed in stock DuckDB on an export, by its known faults. Two exceeded the checker's time limit |
| `COPY FROM DATABASE` binds an index with its session's collation | Not tried | By reading, readers skip that index, and the next writer verifies it |
| A new unique `GEOMETRY` key in a format before v1.5.0 detects a duplicate only inside the commit | A duplicate `INSERT` in format v1.4.0 | The commit fails, as on a local file, and the writer continues |
