# An index was applied to another version of its table

Found by an independent tester (a model), on the extension's writer. After an `UPDATE` of a struct and an `ALTER` in one
transaction, a new unique index had the old keys. Inserts beside a migration that was rolled back invalidated the
instance.

**Cause.** The check of updated columns skipped altered tables. A transaction's own copies of a unique index lacked the
guard of the original, and outlived its rollback.

**Fix.** The check follows a column's data into the newest version of the table. The guard is now a subclass of the
index, whose copies have it too.

**Cost.** Such a transaction is refused, as it already was without the `ALTER`.

**Test.** `tests/extension/test_shared_table_state.py`. The second case is a race, which its test repeats for 10 s.
