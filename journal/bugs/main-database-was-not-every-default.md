# With `main_database=true`, tables went into memory

**Found by** an independent tester (a model), on the extension.

**Symptom.** A connection that was opened before the `ATTACH`, or the attaching one after `RESET search_path`, created its
tables in the in-memory database, and they were lost with no error. So did every new connection after the database was renamed.

**Cause.** DuckDB copies the default database into a connection when it opens, and the extension changed it only then.

**Fix.** Each connection adopts the main database when it begins a transaction or a statement, on its own thread. It keeps
a search path that it has set itself. An `ATTACH` that fails changes no connection.

**Rejected.** `DatabaseManager::SetDefaultDatabase` also affects only later connections.

**Cost.** An earlier connection now needs `USE memory` before it can detach the database, as the others did. The check is
one lookup for each statement; unmeasured.

**Test.** `test_every_connection_creates_its_tables_in_the_main_database` in `tests/extension/test_attach_statements.py`.
