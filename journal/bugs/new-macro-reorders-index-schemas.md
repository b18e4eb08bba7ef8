# A macro that an index did not use changed its keys

**Finder:** an independent tester (a model), on the clients.

**Symptom:** after a `CREATE MACRO` whose name only an unused overload called, the next writer stored a duplicate.

**Cause:** that macro changed [the order of the index's schemas](index-search-path-was-unordered.md). The commit's check computed the
order without it, and looked only for a lookup of the new name.

**Fix:** [the comparison of bindings](added-column-changes-index-keys.md) also runs for each index when a macro or a type is created or
dropped, with the order that follows the commit. Since that order is chosen by binding the index, an unused macro no longer changes it.
Both tests therefore expect the commit to succeed, and the next writer to have the same keys.

**Failed attempt:** the first fix ignored a binding that failed. A second tester (a model) showed a macro after which no later writer could
bind the index. Such a commit is now refused if the index can be bound without it.

**Cost:** such a commit binds each index twice; unmeasured.

**Test:** `test_macro_cannot_reorder_the_schemas_of_an_index` in `tests/extension/test_index_expressions.py`, and
`test_drop_of_an_unused_macro_keeps_the_keys_of_an_index` in `tests/extension/test_foreign_indexes.py`.
