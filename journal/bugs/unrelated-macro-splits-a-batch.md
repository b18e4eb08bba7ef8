# An unrelated macro made `executemany` commit each row

**Found by** an independent tester (a model), as a regression of [this fix](executemany-ignores-a-macro-without-parentheses.md).

**Symptom.** With a macro `age` or `split` in any schema, a batch of 20 rows made 20 commits, although nothing called that macro.

**Cause.** Each macro with a built-in function's name counted as one that syntax can call.

**Fix.** `_IMPLICIT_FUNCTION` in `batching.py` lists the names that DuckDB's parser and binder insert. A test hides every other function by a macro, and then binds each kind of syntax, so it shows a name that a release changes.

**Limit.** A macro with one of those names, such as `contains` or `trunc`, still splits the batches that do not use it.

**Test.** `test_names_constants_and_settings_do_not_split_a_batch` and `test_syntax_calls_only_the_macros_that_split_a_batch`.
