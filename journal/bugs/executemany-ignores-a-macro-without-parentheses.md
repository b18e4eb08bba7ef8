# `executemany` ignored a temporary macro without parentheses

**Found by** an independent tester (a model).

**Symptom.** With a temporary macro `current_user`, `executemany` stored the built-in function's value as a column's default, where `execute` stores the macro's. A macro with an
operator's name is ignored too.

**Cause.** `batching.py` finds calls only by their parentheses, so the batch runs on a private connection.

**Fix.** Syntax without parentheses can only call a function that has a built-in function's name, or an operator's symbol. If a user's macro has such a name, each row commits alone,
on the caller's connection. That includes stored macros, whose body can read a variable of the connection.

**Rejected.** A list of the syntax that calls functions: `LIKE`, `IN`, `[]`, `{}`, `(a, b)`, `INTERVAL`, `AT TIME ZONE` and more. It would have to follow each release of DuckDB.

**Cost.** Listing the functions takes about 25 ms of CPU time for each batch, unless it is an `INSERT` of bare parameters into a table without defaults, checks and generated columns.
One macro with a built-in name, in any attached database, splits all those other batches.

**Test.** The cases `temporary macro without parentheses` to `new operator` of `test_outcome_is_that_of_a_local_database` in `tests/e2e/test_executemany.py`.
