# `DROP SCHEMA CASCADE` after an insert failed its commit with a conflict

**Finder:** an independent tester (a model). A local file does the same.

**Cause:** DuckDB discards a transaction's appended rows only if the `DROP` names their table.

**Fix:** the cascading drop of `foreign_key_ends.cpp` discards those of every dropped table.

**Cost:** none.

**Test:** `test_schema_is_dropped_after_changes_of_its_rows` in `tests/extension/test_schema_statements.py`.
