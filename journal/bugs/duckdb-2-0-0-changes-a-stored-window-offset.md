# DuckDB 2.0.0 on a mount changed the offset of a stored `lag` or `lead`

**Found by** an independent tester (a model), on the mount. Below format v2.0.0, one unrelated insert and checkpoint of DuckDB 2.0.0 turned a view's
`lag(x, 3, -1)` into `lag(x)` for every reader. A developer then saw that its own `lag(x, 3)` is `lag(x, 3, 3)` for DuckDB 2.0.1.

**Cause.** Those formats have separate fields for the offset and the default. By its behaviour, 2.0.0 ignores them at a load, and stores them as arguments too.

**Fix.** The verification lists the views and macros with such a call. It refuses a checkpoint in which one differs only by the lack of those arguments,
and a new definition that has them twice.

**Failed attempt.** A tester (a model) showed that the first version killed 2.0.0 for `lag(x, 1)`, which equals `lag(x)`, and missed a checkpoint that also
renamed the view or upgraded the format. Default arguments are now exempt, and the shortened text is sought under any name and in any format.

**Cost.** DuckDB 2.0.0 is killed at each checkpoint of such a database. In those formats, 2.0.1 must write a new `lag(x, 1, 1)` as `lag(x, 1, 1::INT)`,
and must not remove only the offsets in a commit by checkpoint. Each verification lists the functions once more; not measured.

**Still open.** A 2.0.0 client computes such a view wrongly, on a local file too. [A later fix](window-check-kills-duckdb-2-0-1.md) exempts 2.0.1.

**Tests.** `test_checkpoint_that_drops_default_window_arguments_is_accepted`, `test_rename_or_upgrade_that_drops_a_window_offset_is_refused`,
`test_checkpoint_that_drops_a_window_offset_is_refused` and `test_commit_that_repeats_a_window_offset_is_refused` in
`tests/reports/test_mount_verification.py`; `test_duckdb_2_0_0_applies_a_stored_window_offset` in `tests/known_issues/test_stock_duckdb.py`.
