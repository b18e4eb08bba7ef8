# DuckDB 2.0.1: after ADD COLUMN, the next process takes an indexed field for that column.
#
# Expected: ConstraintException
# Actual:   InternalException
#
# Workaround: extension/cpp/replay/shadowed_names.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    path = f"{directory}/db.duckdb"
    with duckdb.connect(path, config={"autoinstall_known_extensions": False}) as connection:
        connection.execute("""
            CREATE TABLE event AS SELECT {'id': 1} AS event;
            CREATE UNIQUE INDEX by_id ON event ((event.id)); ALTER TABLE event ADD COLUMN id INT
        """)
    with duckdb.connect(path, config={"autoinstall_known_extensions": False}) as connection:
        print("expected: ConstraintException")
        try:
            connection.execute("INSERT INTO event (event) VALUES (row(1))")
            print("actual:   a duplicate")
        except duckdb.Error as error:
            print("actual:  ", type(error).__name__)
