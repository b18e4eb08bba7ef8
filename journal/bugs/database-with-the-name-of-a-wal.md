# A database with the name of a WAL was deleted

**Found by** an independent tester (a model), on the extension.

**Symptom.** A writer of `orders` deleted the database `orders.wal` of the same volume. Local files behave alike.

**Cause.** DuckDB removes a leftover WAL when it creates a database.

**Fix.** Before the fence, a writer refuses to create a database with such a name, and to open one whose WAL's name belongs
to a database. An existing `orders.wal` still opens.

**Cost.** An open reads 16 bytes of each WAL; unmeasured.

**Tests.** `tests/extension/test_volume_files.py`.
