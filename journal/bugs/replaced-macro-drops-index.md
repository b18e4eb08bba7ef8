# `CREATE OR REPLACE MACRO` silently dropped a unique index

**Finder:** an independent tester (a model), on the extension. A local file does the same.

**Symptom:** in a format before v2.0.0, a reopened writer accepted the drop or replacement of a macro that an index used. The table
then admitted duplicates.

**Cause:** those formats store no flags of a dependency. DuckDB loads an index's as non-blocking, and so drops it with its macro.

**Fix:** `stored_dependencies.cpp` makes an index's dependencies on macros and types blocking when the writer opens, and when a copy of
such an index commits.

**Cost:** that statement now fails, as it does in v2.0.0. Drop the index first.

**Test:** `test_index_of_an_old_format_protects_its_macro` in `tests/extension/test_schema_statements.py`.
