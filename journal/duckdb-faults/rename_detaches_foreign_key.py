# DuckDB 2.0.1: after a child table is renamed, its parent still refers to the old name.
#
# Every DELETE from the parent fails while no table has that name. If a new child has it, only that
# one is checked, and the renamed child loses its parent. Any other table invalidates the instance.
#
# Expected: [], no child without a parent
# Actual:   [(1,)]
#
# Workaround: extension/cpp/patches/table_renames.hpp
# Workaround: extension/cpp/patches/foreign_key_ends.hpp

import contextlib

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (id INTEGER REFERENCES parents (id)); INSERT INTO children VALUES (1);
        ALTER TABLE children RENAME TO renamed;
        CREATE TABLE children (id INTEGER REFERENCES parents (id))""")
    with contextlib.suppress(duckdb.ConstraintException):
        connection.execute("DELETE FROM parents").fetchall()
    print("expected:", [])
    print("actual:  ", connection.execute("FROM renamed ANTI JOIN parents USING (id)").fetchall())
