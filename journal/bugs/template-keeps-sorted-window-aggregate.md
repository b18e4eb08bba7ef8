# A plan template with an ordered window aggregate crashed the process

**Found by** running each built-in function in a template whose connection had closed, with `MALLOC_PERTURB_`.
`arg_min(a, b ORDER BY c) OVER (PARTITION BY d)` ended in a segmentation fault or an internal error.

**Cause.** When it executes a window aggregate over whole partitions, DuckDB rewrites the plan's expression into a sorted aggregate, whose bind data refers to the connection.
The allowlist had inspected the plan before that. The window's own `ORDER BY` has the same effect if the frame is unbounded.

**Fix.** Neither form is reused. The other changes that an execution makes to a window expression are idempotent.

**Test.** `test_plan_outside_the_allowlist_is_not_reused` has both forms.
