# A storage format before v2.0.0 forgot `OWNED BY`

**Finder:** an independent tester (a model), on the extension's writer.

**Symptom:** after a reopen, `DROP TABLE` kept the table's sequence.

**Cause:** those formats store no flags of a dependency, so an ownership would read back as a plain one.

**Fix:** `stored_dependencies.cpp` gives the owner a tag for each sequence, which every format stores. A writer removes a tag whose
sequence stock DuckDB has dropped.

**Cost:** the tag is visible in `duckdb_tables()`.

**Tests:** `test_later_writers_know_the_owner_of_a_sequence` and `test_storage_upgrade_keeps_the_owner_of_a_sequence`, in
`tests/extension/test_stored_definitions.py`.
