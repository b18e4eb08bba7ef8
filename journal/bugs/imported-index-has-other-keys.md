# An imported index on an expression admitted duplicates

Found by an independent tester (a model), on the extension's writer. Stock DuckDB had built it under a
`default_collation`, or DuckDB 1.4 with a function whose result has changed. A `DELETE` of an old row ended the writer.

**Cause.** The file stores the expression, and neither the settings nor the release. Nothing compared the stored keys
with the computed ones.

**Fix.** Before a writer's first commit to such a table, it looks up the keys of four evenly spaced rows. If one is
missing, the table refuses changes until the index is created again. This is a partial fix: an index that differs for a
small part of its rows can pass, and readers do not check. A complete comparison would read the whole index at each
failover.

**Cost.** Four lookups for each index on an expression, once for each writer; unmeasured.

**Test.** `test_table_refuses_changes_while_its_index_has_other_keys` in `tests/extension/test_stored_definitions.py`.
