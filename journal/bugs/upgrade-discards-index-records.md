# Readers ignored the indexes that an earlier build had verified

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after an upgrade, lookups scanned their column until the new writer's checkpoint, and in an earlier snapshot for good.

**Cause:** [a fix of the schema order](index-search-path-was-unordered.md) renamed the record of every verified index.

**Fix:** the earlier name is accepted unless the index has macros or types in several schemas. An index on plain columns also writes it,
so earlier readers keep using that index. No attempt failed.

**Cost:** an earlier reader does not use an expression index of an upgraded writer.

**Test:** `test_index_on_a_column_has_the_record_of_earlier_releases`.
