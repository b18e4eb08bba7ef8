# A failed commit reported saved temporary rows as not saved

**Found by** an independent tester (a model).

**Symptom.** A transaction ran `EXECUTE add_row(nextval('db.ids'))` into a temporary table, and committed after the writer of `db` was fenced. The error said `the transaction was not saved`, but the temporary table kept the row.

**Cause.** DuckDB commits the databases of a transaction in the reverse order of their first use. An unqualified name uses the temporary database first, which then commits last. With qualified names, it committed before the volume.

**Wrong guess.** That it takes a sequence, and an error of `HasCommittedOtherDatabase`. Two plain inserts with qualified names had the same result.

**Fix.** After each statement, every writer moves behind the temporary database in that order. So a refused commit rolls the temporary tables back.

**A regression of the first fix,** found by an independent tester (a model). That fix moved the temporary database to the front, and so past local databases too. A temporary table that failed its commit then left
the rows of a local database committed. An exception for transactions that had changed a local database came too late if that change was the last statement. Moving the writers needs no exception.

**The opposite case,** found by the developer (a model): the temporary database can fail its own commit after the volume has saved, as with a duplicate key for a new unique index. That error had no outcome, and a
repetition would have duplicated the volume's rows. It now says that the volume's changes were saved.

**Cost.** With qualified names, that failure used to roll back the volume too. It now has the same outcome as with unqualified names.

**Test.** `test_refused_commit_keeps_no_temporary_rows`, `test_failed_commit_of_a_temporary_table_keeps_no_rows_of_a_local_database` and `test_failed_commit_of_a_temporary_table_says_that_the_volume_has_saved` in `tests/extension/test_commit_outcomes.py`.
