# The next writer bound another macro in an index

**Finder:** an independent tester (a model), on the extension.

**Symptom:** an index used macros of two schemas, and both had a macro of one unqualified name. The next writer admitted duplicates,
and a `DELETE` ended it.

**Cause:** the index session built its search path from an unordered set, whose order depends on the alias and on a reload.

**Fix:** the path has the first order, from `main` and then by name, in which every unqualified macro is one of the index's
dependencies. `CREATE INDEX` already refuses a key that this session binds differently from the creator's.

**Failed attempt:** with `main` always first, a tester's imported index was built again with an unrelated macro of that schema.

**Regression,** found by a tester: a macro that is no dependency can decide that order, so its `DROP` changed the keys. A new index
must now also have its keys in the default order.

**Second fix:** that inspection of the text missed types, calls such as `id.get_key()`, and a name that also occurs with a qualifier.
Each order is now bound, and the one whose lookups differ least from the dependencies wins. An unused macro then decides nothing, so the
test that refused its `DROP` became `test_drop_of_an_unused_macro_keeps_the_keys_of_an_index`. The record of a verified index has a new
name, which [matters only for several schemas](upgrade-discards-index-records.md): a writer verifies such an index once more.
`test_index_keeps_the_meaning_of_a_name_that_two_schemas_have` shows it.

**Open:** if an imported index uses both qualified names beside the unqualified one, every order has the same lookups. Only the stored
keys [can decide](ambiguous-index-is-rebuilt.md), and an empty table has none. `tests/known_issues/test_name_resolution.py` shows it.

**Cost:** in a new index, a name that two of its schemas have must be qualified unless it means the earlier one.

**Test:** `test_index_on_macros_of_two_schemas_has_the_same_keys_for_every_alias` and
`test_index_whose_keys_depend_on_an_unused_macro_is_refused` in `tests/extension/test_schema_statements.py`,
and `test_index_keeps_its_macro_beside_one_of_that_name_in_the_default_schema` in `tests/extension/test_foreign_indexes.py`.
