# After `ADD COLUMN`, no reader and no new writer could open the volume

**Finder:** an independent tester (a model), on the clients. A local file accepts that `ALTER` too.

**Symptom:** the table `event` had a struct column `event`, and an index on `event.id`. After `ADD COLUMN id` and an insert, each replay
of the WAL failed.

**Cause:** each process binds an index's text again, and `event.id` now meant the new column. The writer kept its old binding, and
checked only new macros and types.

**Fix:** `shadowed_names.cpp` binds each index of an altered table as the next process would, and refuses the commit if the result
differs from the writer's own binding, or fails. It compares their text, with column ids for names, because a function's bind data can
depend on its session. No attempt failed.

**Cost:** one or two bindings of each such index for each commit of an `ALTER`; unmeasured. A volume that already has such an index is not
repaired, and a mount still accepts the `ALTER`.

**Test:** `test_alter_cannot_shadow_a_name_of_an_index` in `tests/extension/test_index_expressions.py`.
