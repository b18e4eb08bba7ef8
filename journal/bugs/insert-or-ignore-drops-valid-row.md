# `INSERT OR IGNORE` dropped a row that conflicted with none

**Finder:** an independent tester (a model). A local file does the same.

**Symptom:** with two unique keys, a row was dropped because it shared a key with another source row, which was itself ignored.

**Cause:** DuckDB applies `DISTINCT ON` to the source for each key, before it reads the table.

**Fix:** `ignored_conflicts.cpp` removes those operators, and compares each row that has no match in the table with the accepted rows.
It finds them in the bound plan, so also in a CTE or a trigger: only a generated join condition has no location in the statement's text.
The comparison applies the join's collations.

**Faults of the first fix,** which an independent tester (a model) found:

- It recognized only a top-level statement without triggers and collations.
- It filtered after DuckDB had counted the rows, so the statement reported ignored rows as inserted.
- Each repetition of a source row reached the join, which is a nested loop: 10 s instead of 0.4 s for 50 copies of 10,000 keys. A
  second filter now drops rows that repeat all keys before the join, and that case takes 0.5 s. A `DISTINCT ON` would lose the order
  in which the first of two conflicting rows is inserted.

**Cost:** such a statement keeps its new keys in memory outside `memory_limit`. Source rows that share only some keys all reach the
join, and a failing cast of such a row fails the statement.

**Tests:** those of `INSERT` and `MERGE` from `test_insert_ignores_only_rows_that_conflict_with_a_stored_one` on, in
`tests/extension/test_written_rows.py`.
