# pandas's `to_sql` committed each row, also inside a transaction

**Found by** an independent tester (a model), on a DuckDB connection.

**Symptom.** The manual advised a transaction around `to_sql`, but each row still had its own commit.

**Cause.** pandas inserts through `connection.cursor()`, which in DuckDB is another connection, outside that transaction. A local
file commits each row too. So the manual was the mistake, which a second independent tester (a model) confirmed.

**Fix.** The manual advises `method="multi"`: 50 rows then took one commit, as they do on a `pailfs.Writer` without it. That tester
also found that this fails after a plain `ATTACH` and `USE`, since a new cursor does not inherit the `USE`. The volume must be the
main database.

**No fix in the extension.** That cursor runs one autocommit statement for each row, and no call announces the last one. One commit for
all rows would have to follow the return of each statement, which could then no longer report its failure. Joining the parent's transaction
would change the isolation of every `cursor()`. Both are from the source.

**Cost.** None; the product is unchanged.

**Test.** `test_to_sql_in_a_transaction_makes_one_commit` is the expected failure.
