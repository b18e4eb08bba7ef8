# A copy of data skipped a trigger of its target

**Finder:** an independent tester (a model), on the clients.

**Symptom:** the source's trigger inserted into `db.audit`, and the target's trigger of that name into `archive.audit`.
`COPY FROM DATABASE ... (DATA)` left `archive.audit` empty.

**Cause:** [the comparison of definitions](export-database-omits-triggers.md) took each qualifier that was no schema of the source for a
former alias.

**Fix:** a schema of the target is no former alias either. No attempt failed.

**Cost:** a copied trigger runs again if the source's former alias is the name of a schema of the target.

**Test:** `test_copy_of_data_runs_a_trigger_that_differs_only_in_a_schema_of_its_target` in `tests/extension/test_schema_statements.py`.
