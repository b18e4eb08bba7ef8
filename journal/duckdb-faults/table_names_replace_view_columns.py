# DuckDB 2.0.1: `get_table_names` replaces the columns that the catalog lists for a view.
#
# It binds the view over placeholder tables, and stores that binding in the shared catalog entry.
# The next query of the view restores the list.
#
# Expected: [('id', 'INTEGER'), ('name', 'VARCHAR')]
# Actual:   [('__dummy_col0', '"NULL"')]
#
# Workaround: extension/cpp/replay/view_bindings.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE items (id INTEGER, name VARCHAR);
        CREATE VIEW item_view AS FROM items;
    """)
    query = "SELECT column_name, data_type FROM duckdb_columns() WHERE table_name = 'item_view'"
    print("expected:", connection.execute(query).fetchall())
    connection.get_table_names("FROM item_view")
    print("actual:  ", connection.execute(query).fetchall())
