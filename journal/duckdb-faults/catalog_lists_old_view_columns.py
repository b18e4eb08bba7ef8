# DuckDB 2.0.1: `duckdb_columns()` lists the columns that a view had at its last binding.
#
# Expected: 2
# Actual:   1
#
# Workaround: extension/cpp/replay/view_bindings.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    listed_columns = connection.execute("""
        CREATE TABLE items (id INT); CREATE VIEW all_items AS FROM items;
        ALTER TABLE items ADD COLUMN note TEXT;
        FROM duckdb_columns() WHERE table_name = 'all_items'
    """).fetchall()
    print("expected:", len(connection.execute("DESCRIBE all_items").fetchall()))
    print("actual:  ", len(listed_columns))
