# A triggered `MERGE` ignored the collation of its source

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** with a `NOCASE` source and a plain `TEXT` key, it inserted rows that it should have updated.

**Cause:** [the recognition of an upsert](upsert-is-recognized-by-types.md) took any collation of the source for the one that DuckDB
generates.

**Fix:** the source must have exactly the key's collation, as an upsert's has. No attempt failed.

**Cost:** none known.

**Test:** `test_triggered_merge_follows_the_collation_of_its_source`.
