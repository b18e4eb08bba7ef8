# A replay cast to another type of the same name

**Found by** an independent tester (a model), on the mount. After `ALTER TYPE ... USING amount::money` under `USE db.app`, the writer had 1.55, and each replay 2.00.

**Cause.** The allowlist checked the column's new type, but not the cast's, which the WAL holds unresolved.

**Fix.** The cast must name a built-in numeric type. `ALTER TYPE money` without `USING` is logged resolved, and still works.

**Cost.** Such a `USING` is refused even if its name is unambiguous.

**Test.** `test_cast_to_the_type_of_a_user_is_refused` in `tests/reports/test_mount_replays.py`.
