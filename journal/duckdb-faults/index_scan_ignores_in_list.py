# DuckDB 2.0.1: an index scan ignores an IN list with a NULL beside another filter on its key.
#
# Expected: []
# Actual:   [(3,)]
#
# Workaround: extension/cpp/patches/wrong_expressions.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    query = "FROM items WHERE id = 3 AND id IN (0, 7, NULL)"
    connection.execute("CREATE TABLE items AS SELECT range::INT AS id FROM range(5)")
    print("expected:", connection.execute(query).fetchall())
    connection.execute("CREATE INDEX by_id ON items (id)")
    print("actual:  ", connection.execute(query).fetchall())
