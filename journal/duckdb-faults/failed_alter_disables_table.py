# DuckDB 2.0.1: after an ALTER has failed with a conflict, its table refuses every change.
#
# ADD COLUMN marks the table's storage as replaced before it detects the conflict, and nothing
# reverts that mark. The other transaction's version of the table has the same storage.
#
# Expected: [(1,)]
# Actual:   TransactionContext Error: Transaction conflict: attempting to insert into table "items"
#           but it has been altered by a different transaction
#
# Workaround: extension/cpp/patches/table_definitions.hpp

import contextlib

import duckdb

config: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
with duckdb.connect(config=config) as connection:
    connection.execute("CREATE TABLE items (id INTEGER); BEGIN; ALTER TABLE items RENAME id TO key")
    with contextlib.suppress(duckdb.TransactionException):
        connection.cursor().execute("ALTER TABLE items ADD COLUMN added INTEGER")
    connection.execute("COMMIT")
    print("expected:", [(1,)])
    try:
        print("actual:  ", connection.execute("INSERT INTO items VALUES (1)").fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
