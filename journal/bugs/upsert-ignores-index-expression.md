# An upsert overwrote a row that had an equal column and another key

**Finder:** an independent tester (a model), on SQL.

**Symptom:** with a unique index on `encode(name)` of a `NOCASE` column, an upsert of `'A'` also overwrote `'a'`, and `INSERT OR IGNORE`
dropped it. So did indexes on `hex(name)`, on an interval's text, and on the sign of a zero.

**Cause:** DuckDB joins and deduplicates on an index's columns, and not on its expression.

**Fix:** if an expression uses a column whose equal values can differ (a collation, an interval or a float), a conflict needs equal
columns and an equal key. The key has its own collation, as in the constraint. Other upserts keep their plan. No attempt failed.

**Cost:** such an upsert computes the key for each source row and each match. If two such indexes have the conflict target's columns,
two source rows that share only one key are no longer deduplicated. As in DuckDB, an equal key of unequal columns is a constraint error.

**Tests:** `test_upsert_keeps_an_equal_value_that_has_another_key`, and `test_upsert_matches_an_equal_value_that_has_the_same_key` for
the conflicts that remain.
