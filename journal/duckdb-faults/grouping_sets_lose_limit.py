# DuckDB 2.0.1: the optimizer removes a LIMIT above grouping sets.
#
# It takes the maximum row count of their input for that of their output.
#
# Expected: 10
# Actual:   13
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE orders AS SELECT range AS id, range AS amount FROM range(4);
        SELECT id, amount FROM (FROM orders LIMIT 9) GROUP BY CUBE (id, amount) LIMIT 10
    """)
    print("expected:", 10)
    print("actual:  ", len(connection.fetchall()))
