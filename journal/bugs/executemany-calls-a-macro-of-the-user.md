# `executemany` called the user's macros

**Found by** an independent tester (a model).

**Symptom.** With a macro `contains(period, day)`, every `executemany` of several rows failed. With a macro `lower(bounds)`, a batch committed rows that a `CHECK` on a variable forbids.

**Cause.** The queries that decide whether a batch may share a transaction run on the user's connection, and did not qualify their functions. `IN [...]` also calls `contains`.

**Fix.** They qualify each function with `system.main`, and use no list. So do the package's two calls of `current_setting`, which follow `prepare_instance`.

**Tests.** `test_batch_is_planned_without_the_macros_of_the_user`, which hides every function, and `test_macro_named_lower_does_not_hide_a_check`.
