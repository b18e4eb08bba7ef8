# DuckDB 2.0.1: an INSERT invalidates the database if another transaction indexes a new column.
#
# All versions of a table share its indexes. The INSERT checks its rows against the new unique
# index, whose column they lack, before it detects that the table has been altered.
#
# Expected: TransactionException
# Actual:   InternalException
#
# Workaround: extension/cpp/writer/outdated_rows.hpp

import duckdb

config: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
with duckdb.connect(config=config) as connection, connection.cursor() as migration:
    connection.execute("CREATE TABLE items (id INTEGER)")
    migration.execute("""
        BEGIN; ALTER TABLE items ADD COLUMN key INTEGER;
        CREATE UNIQUE INDEX by_key ON items (key)""")
    print("expected: TransactionException")
    try:
        print("actual:  ", connection.execute("INSERT INTO items VALUES (1)").fetchall())
    except duckdb.Error as error:
        print("actual:  ", type(error).__name__)
