# A checkpoint forgot dependencies and owners, or could not be written

Found by an independent tester (a model), on the extension's writer. The next writer had forgotten `OWNED BY`. A column
comment on a parent table ended the writer. A sequence that owned itself crashed it.

**Cause.** DuckDB keeps dependencies in its manager and in each entry, and stores only the latter. Adding a child
empties the parent's list, a comment refills it without the manager, and ownership is in the manager alone. Nothing
refused a cycle.

**Fix.** Before a commit, each changed table, view and sequence gets the union of both lists, with the ownership flag.
`OWNED BY` creates a version of the owner for that, and a writer restores ownerships when it opens. A cycle fails its
transaction.

**Cost.** `OWNED BY` conflicts with concurrent changes of the owner's rows, as any `ALTER` does. Formats before v2.0.0
store no flags, and still forget an owner. Stock DuckDB loads the flag, and needs `CASCADE` to drop such a sequence.

**Test.** `tests/extension/test_stored_definitions.py`.
