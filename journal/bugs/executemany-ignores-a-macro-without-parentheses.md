# `executemany` ignored a temporary macro without parentheses

**Found by** an independent tester (a model).

**Symptom.** With a temporary macro `current_user`, `executemany` stored the built-in function's value as a column's default, where `execute` stores the macro's. A macro with an
operator's name is ignored too.

**Cause.** `batching.py` finds calls only by their parentheses, so the batch runs on a private connection.

**Fix.** If a user's macro has the name of an operator, or of a function that syntax calls without parentheses, each row commits alone, on the caller's connection.
That includes stored macros, whose body can read a variable of the connection.

**Wrong guess.** The first fix took each built-in name for such a name, to avoid a list. That [split unrelated batches](unrelated-macro-splits-a-batch.md).

**Cost.** Listing the functions takes about 25 ms of CPU time for each batch, unless it is an `INSERT` of bare parameters into a table without defaults, checks and generated columns.

**Test.** The cases `temporary macro without parentheses` to `new operator` of `test_outcome_is_that_of_a_local_database` in `tests/e2e/test_executemany.py`.
