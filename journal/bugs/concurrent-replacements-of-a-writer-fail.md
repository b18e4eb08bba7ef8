# Concurrent `ATTACH OR REPLACE` statements of one writer failed

**Found by** an independent tester (a model).

**Symptom.** Six threads ran the manual's statement for one tenant. Five failed with `this DuckDB instance has already attached`.

**Cause.** DuckDB looks the name up before it calls the extension. Only `IF NOT EXISTS` took the attach lock before that lookup.

**Fix.** `OR REPLACE` takes it too, so the later statements find the first one's attachment, and keep it.

**Cost.** Such a statement waits for a running attach of the same name, also for a standby's.

**Test.** `tests/extension/test_concurrent_replacements.py`.
