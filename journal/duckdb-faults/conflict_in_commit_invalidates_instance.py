# DuckDB 2.0.1: a conflict in the middle of a commit invalidates the instance.
#
# A transaction replaces a key, and then changes a table that another one alters. Its commit finds
# the conflict last, and restores the deleted key while the new row still has it.
#
# Expected: [(1,)]
# Actual:   FatalException
#
# Workaround: extension/cpp/writer/appended_keys.hpp
# Workaround: extension/cpp/writer/commit_outcome.hpp
# Workaround: extension/cpp/writer/commit_validation.hpp

import contextlib

import duckdb


def read_after_conflict(new_key: int) -> object:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.execute(f"""
        CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (1);
        CREATE TABLE events AS SELECT 1 AS id;
        BEGIN; DELETE FROM items; INSERT INTO items VALUES ({new_key}); DELETE FROM events
    """).fetchall()
    connection.cursor().execute("ALTER TABLE events ADD COLUMN weight INT")
    with contextlib.suppress(duckdb.Error):
        connection.execute("COMMIT")
    try:
        return connection.execute("FROM items").fetchall()
    except duckdb.Error as error:
        return type(error).__name__


print("expected:", read_after_conflict(2))
print("actual:  ", read_after_conflict(1))
