# DuckDB 2.0.1: an index is saved with a column name that its table no longer has.
#
# CREATE INDEX does not conflict with a RENAME COLUMN that has committed since its transaction
# began. Once the file is opened again, every lookup and every change of the table fails.
#
# Expected: [(1,)]
# Actual:   Binder Error: Table "items" does not have a column named "label"
#
# Workaround: extension/cpp/patches/table_definitions.hpp
# Workaround: extension/cpp/writer/checkpoint_verifier.hpp

import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
QUERY = "SELECT id FROM items WHERE id = 1"

with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "x.duckdb")
    with duckdb.connect(path, config=CONFIG) as connection, connection.cursor() as creator:
        connection.execute("CREATE TABLE items AS SELECT range AS id, 'a' AS label FROM range(3)")
        creator.execute("BEGIN; FROM items").fetchall()
        connection.execute("ALTER TABLE items RENAME label TO name")
        creator.execute("CREATE INDEX by_label ON items (label); COMMIT; CHECKPOINT")
        print("expected:", connection.execute(QUERY).fetchall())
    with duckdb.connect(path, config=CONFIG) as connection:
        try:
            print("actual:  ", connection.execute(QUERY).fetchall())
        except duckdb.Error as error:
            print("actual:  ", str(error).splitlines()[0])
