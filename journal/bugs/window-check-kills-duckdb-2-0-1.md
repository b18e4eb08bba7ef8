# The check of `lag` offsets killed DuckDB 2.0.1

**Found by** an independent tester (a model), on the mount, in [that fix](duckdb-2-0-0-changes-a-stored-window-offset.md). Before format v2.0.0, a commit by
checkpoint that replaced a view with `lag(x, 7)` by one with `lag(x)` killed its client. A new `lag(x, 1, 1)` was refused too.

**Cause.** Those definitions equal the ones that DuckDB 2.0.0 stores by mistake, and the check applied to every client.

**Fix.** If that check fails, and the client is [recognized as 2.0.1](failed-commit-hides-a-lost-struct.md), the verification is repeated without it.

**Rejected.** Comparing only views of the same name would again miss 2.0.0's loss during a rename.

**Cost.** One more verification of such a commit. A client that is not recognized, such as a later release, is still refused or killed.

**Tests.** `test_checkpoint_can_replace_a_view_by_one_without_a_lag_offset` and `test_lag_whose_default_equals_its_offset_is_accepted_in_an_old_format` in
`tests/reports/test_mount_verification.py`.
