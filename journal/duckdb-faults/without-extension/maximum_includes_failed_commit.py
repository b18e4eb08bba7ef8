# DuckDB 2.0.1: `max` includes the rows of a commit that has failed with a conflict.
#
# Expected: (1,)
# Actual:   (2,)

import contextlib
import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    connection.execute(f"""
        ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.5.0'); USE x;
        CREATE TABLE items (id INT PRIMARY KEY); CREATE TABLE events AS SELECT 1 AS id;
        INSERT INTO items VALUES (1); CHECKPOINT;
        BEGIN; INSERT INTO items VALUES (2); DELETE FROM events""")
    connection.cursor().execute("ALTER TABLE x.events ADD COLUMN note INT")
    with contextlib.suppress(duckdb.TransactionException):
        connection.execute("COMMIT")
    print("expected:", connection.execute("SELECT list_max(list(id)) FROM items").fetchone())
    print("actual:  ", connection.execute("SELECT max(id) FROM items").fetchone())
