# Under `default_collation`, an upsert overwrote the rows of other keys

**Finder:** an independent tester (a model). A local file does the same.

**Symptom:** under `nocase`, a primary key admitted 'a' and 'A', and `INSERT OR REPLACE` of 'a' changed both. Of two such source rows,
one was dropped.

**Cause:** DuckDB plans `ON CONFLICT` as a join and a `DISTINCT ON`, which apply the setting. The constraint does not.

**Fix:** `ignored_conflicts.cpp` replaces the collations in both by those of the key's columns, so the setting never decides a conflict.
It still applies to the source query, to `DO UPDATE` and to a `MERGE` statement.

**Not chosen:** enforcing the setting would make a constraint depend on the session, and refuse ids that differ only in case. A refusal
of several matches would still let 'a' overwrite a lone 'A'.

**Failed attempt:** the first fix recognized an upsert by its lack of query locations. A second tester (a model) showed that a prepared or
triggered `MERGE` from `SELECT DISTINCT ON (key) *` lacks them too, so it inserted a row that it should have updated. A prepared statement is
now examined only by its own planner, and a key must have the `COLLATE` clause that DuckDB generates. A third tester (a model) showed
that the source of an `ENUM` key has none, and that a nested key escaped the check. It now follows the type of the table's column.

**Cost:** a program that relied on the match now gets a second row, as from a plain `INSERT`, unlike on a local file. It must declare
`COLLATE` on the column. With a unique index on `lower(name)`, the constraint refuses that row, as it does without the setting. The case
`session` of `test_insert_ignores_only_rows_whose_collated_key_conflicts` had expected the match, and now expects both rows.

**Test:** the three tests of `default_collation` in `tests/extension/test_collated_keys.py`.
