# A copied trigger named its source in columns and types

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after the copy, each insert failed if the trigger had `db.main.items.id` or `7::db.code`.

**Cause:** the replacement of the alias visited neither column references nor the type of a cast.

**Fix:** it visits types, and each column reference of at least four parts whose second is a schema. No attempt failed.

**Cost:** `db.main.part.id` is also changed if it means a nested field of the column `main` of a table `db`.

**Open:** `db.items.id` has the form of `table.column.field`, which only a binding could tell apart. `nextval('db.ids'::TEXT)` is a
computed name. Both give errors.

**Tests:** `test_copied_trigger_uses_the_columns_and_types_of_the_target`, and the expected failure
`test_copied_trigger_does_not_name_its_source`.
