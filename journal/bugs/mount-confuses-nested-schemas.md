# A mount confused tables of one name in nested schemas

**Found by** an independent tester (a model), on the mount. After a list was updated in `b.data.items`, an `UPDATE` of the same row id in
`a.data.items` was refused. It was a regression of [that refusal](update-of-a-moved-row-on-a-mount.md).

**Cause.** An entry's name had only its innermost schema. The checks of omitted values, loaded structs and casts had the same ambiguity, and the
check of indexes found no table in a nested schema, and so accepted any index there.

**Fix.** `EntryName` has every schema, from the WAL and from the recovery's catalog.

**Cost.** One more join in each listing of the catalog; not measured.

**Tests.** `test_tables_of_one_name_in_nested_schemas_are_distinct` and `test_index_in_a_nested_schema_is_verified` in
`tests/reports/test_mount_verification.py`.
