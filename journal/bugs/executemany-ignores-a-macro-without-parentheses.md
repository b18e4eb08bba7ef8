# `executemany` ignores a temporary macro without parentheses (open)

**Found by** an independent tester (a model).

**Symptom.** With a temporary macro `current_user`, `executemany` stored the built-in function's value as a column's default, where `execute` stores the macro's. A macro with an
operator's name is ignored too.

**Cause.** `batching.py` finds calls only by their parentheses, so the batch runs on a private connection.

**Fix.** No fix was attempted.

**Test.** `test_executemany_uses_a_temporary_macro_without_parentheses` is the expected failure.
