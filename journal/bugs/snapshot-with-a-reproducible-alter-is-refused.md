# A snapshot with a reproducible ALTER was refused

**Found by** an independent tester (a model), on volumes of the first release.

**Symptom.** A named snapshot whose WAL had `ADD COLUMN ... DEFAULT '{}'::JSON`, or `ALTER TYPE ... USING upper(s)`, did not open. The
advised `CHECKPOINT` cannot change a snapshot.

**Cause.** The allowlist of expressions whose replay cannot differ had only constants, columns, plain casts and four operators.

**Fix.** It also has `JSON`, `CASE`, the Boolean and NULL operators, comparisons with a number or a date, common functions of strings
and numbers, and `strptime` without a time zone. For the rest, the error says how to open a copy of a snapshot.

**Rejected.** Accepting every function that DuckDB marks as consistent: `/` and string comparisons are, and depend on settings.

**Failed attempt.** The first version ignored a function's qualifier, so `column.concat('')` hid a column with a time zone.

**Limit.** The list goes by name, so it assumes that no macro replaced one of these built-in functions in the writer's session.

**Cost.** None.

**Test.** `tests/e2e/test_replayed_alters.py`.
