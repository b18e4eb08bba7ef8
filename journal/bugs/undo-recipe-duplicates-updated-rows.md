# The manual's recipe for deleted rows duplicated updated ones

**Found by** an independent tester (a model).

**Symptom.** A row that had been updated since the old version was inserted again with its old values. With a primary key, the recipe failed and brought back nothing.

**Cause.** `EXCEPT ALL` compares whole rows, so an update looks like a deletion.

**Fix.** The recipe compares the table's key, in an anti join.

**Cost.** It needs a key. Without one, nothing distinguishes an updated row from a deleted and an inserted one.

**Test.** `test_return_of_deleted_rows_keeps_later_changes_and_can_be_repeated`, with and without the constraint. It replaces a test that updated no row.
